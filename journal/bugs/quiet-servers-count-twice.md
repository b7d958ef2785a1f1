# An attack's totals counted its last packets twice at quiet servers

- **Trigger.** A flood ends at servers with under 128 samples a second of other traffic.
- **Cause.** The totals integrated the measured rate. A server measures over 0.5 s, or over 2.5 or 10 s if it has few samples. So its window grew as the flood ended, and had the flood's samples again.
- **Fix.** Such a server also reports its rates over 0.5 s, and the totals integrate those. Decisions still use the longer window. A window that holds the last 64 samples was rejected, since it keeps the flood's for seconds.
- **Test.** `attack_counts_each_packet_once_at_busy_and_quiet_servers`, with 3 s of 4 Mpps:

| normal traffic | dropped, % of the flood: before, after | passed, % of a crowd: before, after |
| --- | --- | --- |
| 1 Mpps | 97, 97 | 87, 87 |
| 50 kpps | 125, 95 | 115, 87 |
| 10 kpps | 138, 95 | 129, 86 |
