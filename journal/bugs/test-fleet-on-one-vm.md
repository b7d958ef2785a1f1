# 1,000 agents miss their deadlines on one 32-core VM

`scenarios/scale/test-fleet-2gpps.toml` passed its one run in 0.2.0. Release builds of dc55135 and fea793c then ran it alternately on a 32-core VM whose
host had other tenants.

| round | commit | seconds that the VM waited for its host's cores | agent CPU before the attack | slowest site's time-to-drop | result |
| --- | --- | --: | --: | --: | --- |
| 1 | dc55135 | 1,046 | 2.58% | 28.4 s | fail |
| 1 | fea793c | 817 | 2.56% | 26.9 s | fail |
| 2 | dc55135 | 540 | 2.83% | 4.5 s | fail |
| 2 | fea793c | 272 | 2.65% | 2.6 s | fail: a rule took 5.5 s to spread |
| 3 | dc55135 | 8 | 2.40% | 1.0 s | pass |
| 3 | fea793c | 7 | 2.80% | 1.1 s | fail: a rule took 6.6 s to spread |
| 4 | dc55135 | 31 | 2.56% | 1.1 s | pass |
| 4 | 9a05a00 | 2 | | 6.0 s | fail |
| 5 | dc55135 | 24 | 2.45% | | fail: a rule took 10.6 s to spread |
| 5 | 9a05a00 | 13 | 2.76% | | fail: a rule took 5.7 s to spread |
| 6 | dc55135 | 28 | 2.41% | | fail: a rule took 5.6 s to spread |
| 6 | 9a05a00 | 10 | 3.00% | | fail: a rule took 5.5 s to spread |

The agents need 24 to 28 of the 32 cores before any flood, so both commits are at the machine's capacity. In a profile of 50 idle agents at fea793c,
no function of flooddrop had over 1% of the time.

Three runs on another VM looked for a stall. Under attack, 620 to 880 of the 984 control threads were waiting for a core on average, and no thread
stood out. Moving the data directories to memory did not make the run pass. In a profile of 9a05a00 under attack, no function had over 2.5% of the time.
So only a cheaper agent or a larger machine would pass reliably.

One further run of fea793c showed a bug that saturation only triggered. A late site set an overload limit on a class that included its normal web traffic,
far below that traffic's rate, and dropped 56% of it after the drop rules had arrived. A class now keeps twice its normal rate.
