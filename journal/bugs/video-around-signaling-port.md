# One-way video was dropped around a port with sessions

- **Found by** an independent test with generated workloads.
- **Symptom.** MPEG-TS to ports 5000 to 5999 got a rule at an address with SIP on port 5060.
- **Cause.** SIP's sessions were the reference for `no_session`.
- **Fix.** A service on a few ports is no reference for a stream to a range of ports, unless those are scattered.
- **Cost and limits.** A flood with the headers of a stream at such a range needs other evidence.
- **Tests.** `sessions_at_one_port_are_no_reference_for_video_on_a_range`.
