# Allowlist changes delayed detection at a site with exports

Each change subtracted the whole allowlist from every export again, on every server's control thread. A new entry is now cut out of the
stored regions. A removal only widens routes, so it is safe to defer, and is followed at most every 3 s. A pass ends once every export is refused.

Three servers with 60 exports, and three clients that each add an entry, wait 0.2 s and repeat. Meanwhile, three floods start in turn.
Each row is one run of a development build on a busy 32-core VM.

| source entries | version | median write, s | flood to rule, s |
| --: | --- | --: | --- |
| 100,000 | No router | 0.02 | 1.65, 0.29, 0.32 |
| 100,000 | Before | 0.92 | 3.00, 2.14, 2.63 |
| 100,000 | Before | 1.12 | 2.59, 1.48, 2.35 |
| 100,000 | Before | 1.40 | 3.65, 4.50, 2.29 |
| 100,000 | Now | 0.02 | 1.70, 0.47, 0.53 |
| 100,000 | Now | 0.04 | 1.50, 0.38, 0.47 |
| 100,000 | Now | 0.05 | 1.26, 0.64, 0.26 |
| 1,000 | Before | 0.49 | 1.56, 0.48, 0.64 |
| 1,000 | Now | 0.11 | 1.19, 0.21, 0.42 |

A new export, a policy change and a snapshot still take a whole pass.
Tests: `additions_read_no_other_entry_and_removals_read_them_every_3_s`, `refusal_ends_the_pass_over_the_allowlist`, and `no_allowlisted_packet_matches_a_route`, which now takes both paths.
