# A challenge counted as dropping

- **Found by** an independent test of the detector.
- **Symptom.** A SYN flood got only a `challenge`, the in-memory filter passed all of it, and `run` exited with 0.
- **Cause.** The flood's own ramp was in the baseline, so its SYNs resembled the clients'. The scorer and the evaluation accepted a challenge for P4.
- **Fix.** Random windows are `malformed`, and the clients' windows are cut out. Unroutable sources in the history are the flood's own, so they no longer prevent a source match. A challenged flood is a violation of P4. The scorer had also begun to accept overload limits in a scenario without a flood; that fails the run again, as in 0.2.0.
- **Cost and limits.** SYNs that copy the clients' in every field get only a challenge, since any drop rule would match the clients.
- **Tests.** `a_challenged_flood_has_no_time_to_drop_and_fails`, `syns_from_private_sources_are_dropped_at_start_up`.
