# Bounding the samples of a huge flood

## The problem

At 15 Gpps the test fleet takes 15 million samples a second, and a server of the hottest site about 125,000. Until a rule exists the detector scores
each of them, for 1.8 us with cold caches. That saturated the VM, and P4 broke in two runs (3,145 and 3,050 ms). On a real server it is a fifth of a core, with no upper bound.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Discard what does not fit in the queue, as before | It starts only at 32,768 samples a round, and understates the rate |
| One limit for all samples | A dropped flood of 125 Mpps would thin everything beside it 30 times, for as long as it lasts |
| A limit for each destination or shape | Rare flows would keep all their samples, but the scorer and the miner compare unweighted counts, which that distorts |
| A factor from the last interval's rate | The first interval is the one that costs |
| **Token buckets whose overdraft sets the factor: one for unmatched samples, 16 for rules** | Uniform within unmatched traffic, so it is what a switch with adaptive sampling sends |

The factor doubles for each 64 samples kept beyond the burst, so it reaches 32 within about 700 samples, and is back at 1 within 150 ms of the rule.
It depends only on earlier samples, so weights are unbiased: in the unit test, 5 s at 5,000 to 1,000,000 samples/s give about 21,000 samples and the true rate within 3%.

The first version counted samples. An operator who lowers the threshold and the sampling rate together would have lost the extra samples again, so lighter samples now cost less.

## Result

`test-fleet-15gpps.toml`, one run each on a 32-core VM, a faster model than that of the runs above. The second row also has the control-thread changes of
[agent-threads.md](agent-threads.md#the-control-threads-wake-ups), so the gain is not subsampling's alone.

| version | worst site time-to-drop | leaked packets |
| --- | --- | --- |
| 90acb0f | 1,594 ms | 13.1 G |
| With subsampling | 825 ms | 4.8 G |

In profiles of the flood's first 1.5 s, scoring then took 1.9 cores at 15 Gpps, where every sample would have needed 27 (computed).

The cost: while a huge flood has no rule, a small one beside it is sampled as coarsely. sFlow is thinned only after it has been decoded and classified,
so that part still grows with the exporter's rate.

## An exporter's own drops

sFlow's `drops` field counts samples that the exporter discarded. It was ignored, so an overloaded switch made a flood look smaller. The specification defines it as
a total since the agent's reset, so it may be repeated at every port; adding it up for each port would then invent traffic, and with it rules. `sample_pool` alone would also cover
lost datagrams, but then every rate would depend on a field that is otherwise unused. The weight is the smaller of the two estimates, and never below the stated sampling rate.
This was tested with generated datagrams only.
