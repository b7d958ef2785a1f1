# One site of 30 dropped a service that the others spared

- **Found by** an independent test of the detector.
- **Symptom.** A relay lost 12% of its packets at one site.
- **Cause.** In a sample of about 24 headers, one in the spared ports made every draft look leaky. The fallback then named the flood's /3 and discarded the cuts.
- **Fix.** A draft that names networks keeps its cuts if they leave 85% of the sample.
- **Cost and limits.** None seen.
- **Tests.** `named_network_keeps_the_cut_for_a_service`.
