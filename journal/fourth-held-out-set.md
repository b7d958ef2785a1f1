# The fourth held-out set

## Method

`scenarios/cases/held_out_4.py` has 160 model-labelled cases in 40 families, half of them floods. Their author had not read the detector, and had seen no verdict on them.
Senders react to drops, also in 24 floods. 28 cases are marked as needing connection state; before the run I decided to count them in every target.
The set ran once in each mode, at dcc90cd7, in virtual time. Nothing was changed afterwards.

## Result

| cases | a false rule, all over 3 s | a miss | only collateral |
| --- | --: | --: | --: |
| Target with connection state; without | 4; 8 | 5; 12 | |
| Default, with | 0 | **10** | 1 |
| Default, without | 1, marked | **21**, 12 marked | 1 |
| `--reaction-test all`, with | 0 | **19** | 0 |
| `--reaction-test all`, without | 1, marked | **30**, 12 marked | 0 |

| family | misses with connection state | without | with the reaction test |
| --- | --: | --: | --: |
| Rented hosts open and close connections without a payload | 4 | 4 | 4 |
| Rented hosts send DNS queries and wait for the replies | 3 | 3 | 4 |
| Bots send QUIC Initials beside a crowd | 2 | 2 | 4 |
| Queries spoof the usual resolvers | 1 | 0 | 1 |
| Bots repeat one HTTP request; write to a TCP game | 0 | 0 | 4; 2 |

The one false rule, on a call recorder, lasted 15.6 s until its case ended, also with the reaction test. No false rule was on TCP or QUIC, so this set says nothing on how soon those end.

## What it shows

- **False rules meet their target, and misses are twice theirs.** The errors are no longer of both kinds: nine of the ten misses are bots with real stacks. Why each scores too low is not traced.
- **The misses are old.** With the senders' reactions removed, which 0.3.0 cannot read, both releases miss the same 10 cases of those four families, with and without connection state.
- **The reaction test stays off.** It released nine more floods for good, and no false rule.
