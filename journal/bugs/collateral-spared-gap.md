# One site of 30 dropped a service that the others spared

- **Found by** an independent test of the detector.
- **Symptom.** A relay lost 12% of its packets at one site.
- **Cause.** In a sample of about 24 headers, one in the spared ports made every draft look leaky. The fallback then named the flood's /3 and discarded the cuts.
- **Fix.** A draft that names networks keeps its cuts if they leave 85% of the sample. That left 3 of 40 seeds: the margins pass 0.7% of a flood, a leak needed 0.8%, and one of many counts reached that by chance. A leak on scattered ports whose match has baseline samples now needs 2.4%.
- **Cost and limits.** Such a leak passes up to that share. In virtual time, 40 of 40 seeds meet the limits.
- **Tests.** `named_network_keeps_the_cut_for_a_service`. `leak_beside_a_service_needs_three_times_the_share`.
