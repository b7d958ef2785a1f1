# The main job on many hosts

## The question

One 32-core VM holds about 1,000 idle agents, or 250 at the target's churn, so it cannot show 300 sites of real agents. Release 0.3.0 collapsed there: after
one leader kill, 49 to 87% of writes failed for 40 s. The rule path has since been rebuilt around hubs, but measured only with stand-ins for the sites.

1. Do 300 sites of 6 real agents keep all five promises in `scenarios/scale/full-size.toml`: 2 Gpps, 3,000 changes/s and three faults?
2. Where does the time-to-drop go, and why are the last servers last?
3. Does a rolling upgrade from 0.3.0 keep the promises at that size?

Six servers a site keep every WAN connection and the whole attack, with a tenth of the agents. At about 10% of a core for each agent under attack, the smallest cluster has about 200 cores.
