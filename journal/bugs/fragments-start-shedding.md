# fragments-start-shedding

Found by an independent test on real processes.

- Symptom: With admission control, one connected UDP flow of 4,000-byte datagrams near the capacity lost 18% of them, against 0.9% without.
- Cause: Later fragments have no ports, so they were the majority of unconnected packets that starts shedding.
- Fix: Only first fragments count for that. Later ones can still be shed once other traffic has started it.
- Test: `full_rate_fragments_of_an_established_flow_start_no_shedding`.
