# IPFIX: another interface's rate, and a stale stored template

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| An exporter stated 1 in 1,000 for one interface and 1 in 16,000 for another. 400,000 pps on the first counted as 5.9 million, so normal traffic could pass the threshold | Options without a selector applied to the whole domain, and the last one won | Rates are keyed by selector and interface | `each_interface_has_its_own_rate` |
| After a restart, an agent read no sample of an exporter until its next template refresh | A stored set was identified by its first template. A later set replaced all templates of an earlier one, or outlived a repetition of the earlier one | Each stored set has the IDs that it still defines | `a_restored_decoder_has_the_latest_templates_of_overlapping_sets` |

Both were found with hand-built messages, not with a router. Other scopes of options, such as a line card, still apply to the whole domain.
