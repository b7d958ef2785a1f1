# The cost of counting other sites' suspects

**The problem.** With 300 sites of 6 real agents under four vectors, a third of the control threads' time went to comparing headers with suspects, long after every vector was dropped ([the run](full-size.md)).
Each count tests a key's samples and its whole history against each of up to 128 suspects.

**It did not reproduce in virtual time.** With 200 sites of one server, a site counted each key once a second, against 2 to 8 suspects, and that took 3% of the run.
The real hosts were saturated, and their late sites made many more variants and keys. That this explains the difference is inferred, not measured.

| change | virtual time, one seed | kept |
| --- | --- | --- |
| Look up which suspects can match a header's protocol, flags and service ports | The same report. The comparison took 299 profile samples instead of 567, of 16,900 | Yes: it is exact, and its gain grows with the number of suspects |
| Count a dropped flood's new variants only with the next periodic count ([patch](counting-keys-skip-variants.patch)) | 14% fewer counts, but the slowest flood took 148 ms instead of 104 | No |

**Wrong guess:** that five aggregators with different variants cause five counts a second. On a world map, where they do differ, it was still one.

A later profile of real agents found [the larger causes](attack-cost.md).
