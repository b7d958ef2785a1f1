# NFS over UDP was dropped

- **Found by** an independent test of the detector's new signals.
- **Symptom.** The first fragments of 50 hosts got a rule below the threshold, and then their later fragments.
- **Cause.** First fragments always have one length, so they scored as a flood, and borrowed the rate of the later ones.
- **Fix.** Later fragments lend their rate only to scattered ports, reflection or closed ports.
- **Cost and limits.** A fragmented flood at one open port needs first fragments above the threshold.
- **Tests.** `fragmented_transfer_gets_no_rule`.
