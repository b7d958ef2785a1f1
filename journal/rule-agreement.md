# Canonical matches

## Problem

At f28fe41 each site fitted ranges to its own sample of a flood, and the union of all variants dropped 23 to 46% of a
voice service at 20 sites, with over 120 global rules.

## What we built

A match starts from the constants. A service is a range that holds significantly more of the matched baseline than of the
flood. This needs no list of services, and the flood's own earlier samples, which are spread like the flood, cause no cut.

| first attempt | result | change |
| --- | --- | --- |
| Add every range that excludes legitimate samples, then cut | The flood's lengths and TTLs have thin tails that 100 headers miss. Sites made `length=105-767 ttl=0-63`, leaked, and widened three times | Ranges are doubled first, and are tight only if that does not separate. A flood on random ports is cut by port before any range |
| Cut each piece separately | A service on one source port kept one sample in a small piece, and lost 6% | A cut applies to all pieces at once |
| A grid of an eighth of the service's width | Sites chose 19967, 19983 and 19999 as one bound | Ports are excluded in blocks of 256 where that costs at most 0.4% |
| Estimate a cut's cost from the flood's sample | After the first rule, only the margin is still shared, so the cut looked expensive, and sites cut by address instead | A narrow port range costs its width |
| Two samples make a cut | Two neighbors among 40 random samples did too | The threshold grows with the number of samples |

## The guard

The history was ordered by time, so checking a foreign rule scanned all of it, and a queue skipped rules under churn. It is now sorted
by destination, and new samples are merged in about once a second. The baseline never includes the last second, so nothing else is searched.
The check is two binary searches and a scan of the victim's samples, and is always synchronous. A foreign rule touches the
other buffers only once it has matched a sample.
