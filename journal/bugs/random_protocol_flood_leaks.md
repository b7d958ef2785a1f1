# A flood of random IP protocols leaked 2%

- **Found by** an independent test of the detector.
- **Symptom.** It never reached 99%, yet was `mitigated`.
- **Cause.** TCP, UDP and both ICMP protocols were cut out, at 0.4% each, and each remainder was too sparse to mine.
- **Fix.** Only the family's own ICMP is cut out, and of that only short and essential messages.
- **Cost and limits.** Two or three more rules. Large pings that the baseline lacks are dropped during such a flood.
- **Tests.** `flood_of_random_protocols_is_dropped_with_its_large_icmp`.
