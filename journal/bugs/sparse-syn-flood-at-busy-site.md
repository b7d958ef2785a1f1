# A sparse SYN flood at a busy site was noticed only by chance

- **Found by** `floods --spread --seed 181`: 70 samples a second at each site of 30 servers and 90 Mpps. It missed the deadline in 4 of 8 seeds, and 0.3.0 in none.
- **Cause.** The sketch of rare packets never raised an alarm, so the flood waited for one server's own test, which is marginal at that rate. The sketch is the same in 0.3.0, which took up to 2.8 s.
  1. It counted every kind with up to three baseline samples. At 90 Mpps that put 50 to 500 samples a second into over half of the buckets, and a bucket tolerates 40% more than its mean.
  2. The means were half again as high as the counts, because fewer kinds are rare as the baseline grows. The loss of a server has a similar effect.
- **Fix.** It counts only kinds that the baseline lacks, and scales the means down when the total has fallen.

| virtual time, seeds 1 to 8 | median, ms | worst, ms |
| --- | --: | --: |
| Before | 2,900 | 4,544 |
| Only unseen kinds | 1,240 | 1,502 |
| Only scaled means | 1,220 | 1,899 |
| Both | 1,250 | 1,538 |

- **Another fault in the same file.** Its flood of random ICMP codes got a rule for codes 5 to 255 in one seed, so that 2% passed. The codes below path MTU discovery's lay outside the range that 24 headers suggested. The range of a one-byte field now includes the widest gap that its sample may have.
- **Not explained.** Why 0.3.0's servers had better luck.
- **Tests.** `flood_stands_out_after_all_counts_have_fallen`, `kind_is_unknown_unless_the_baseline_or_a_recent_count_has_it`, `small_sample_of_random_icmp_codes_keeps_the_lowest_codes`.
- **The sweep.** With this and the other fixes for sparse floods, 23 of the first 210 seeds of `floods --spread` miss a target, against 33 before and 30 in 0.3.0. Of those, 0.3.0 passes only seed 196, whose file takes 1.8 to 3.2 s in six seeds, and 2.3 to 2.8 s in 0.3.0.
