# Replies of devices at an unlisted port passed

- **Found by** an independent test of the detector.
- **Symptom.** 8 Mpps from 5,000 devices to one port scored 8 points.
- **Cause.** Their payload begins like RTP, which cost 8 points. From a port that no table lists, replies to one port were also taken for requests to it.
- **Fix.** RTP needs sequence numbers that differ between senders. Large datagrams that hundreds of hosts send from one port to an unused one are `reflection`.
- **Cost and limits.** A new service whose clients all have one source port, and send large datagrams of no known stream format, can get a rule.
- **Tests.** `replies_from_an_unlisted_port_are_dropped_although_they_begin_like_rtp`.
