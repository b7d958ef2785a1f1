# A flood over six ports leaks (open)

- **Found by** an independent test of the detector.
- **Symptom.** 3 Mpps of 1,000-byte UDP to six ports of one victim was dropped by only 84% to 96%. One port, ten ports and a range of 41 were dropped.
- **Cause.** Inferred: five ports get rules in the first round, and the first packets of the sixth then become its own reference.
- **Fix.** None tried. A vector that differs from a live rule only by its port could stay out of the reference.
- **Cost and limits.** Not known.
- **Tests.** None yet.
