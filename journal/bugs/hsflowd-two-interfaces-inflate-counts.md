# A wrapping `drops` counter beside a second interface inflated rates

- **Found by** an independent test of the connectors.
- **Symptom.** Steady traffic from hsflowd's pcap module on two interfaces was counted many times over.
- **Cause.** When the counter passed that of the other interface, it was read as a total that both share. The smaller increment then looked like real drops.
- **Fix.** An increment that equals the previous one is not compared with other data sources.
- **Cost and limits.** None measured.
- **Tests.** `repeated_total_that_wraps_beside_another_data_source_adds_no_drops`.

The same cause was reported as hsflowd-two-interfaces-false-attack.
