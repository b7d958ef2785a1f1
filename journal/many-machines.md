# What only several machines can show

## The questions

On one machine, datagrams cross loopback with a 65,536-byte MTU, all processes read one clock, and SIGKILL keeps the page cache.

1. Does every site datagram fit a real 1,500-byte link, or does the kernel fragment some?
2. Does time-to-drop change when a site's servers are on separate kernels, clocks and links?
3. Does every acknowledged write survive a real power loss, which discards unsynced data, of one replica and then of all?

The smallest cluster for these has two hosts for agents, with every site spread over both, and one host per replica of three.

## The run

`scenarios/scale/multi-host-power-loss.toml`, once, on two 4-core and three 2-core VMs with a 1,500-byte MTU and a round trip
of about 2 ms; 100 ms between sites was emulated on top. 3 sites of 12 servers, thinning 200, 150 writes/s, up to 12,016 live rules.
The leader's VM lost power at 26 s, and all three replicas' VMs at 56 s. Each power loss discarded unsynced writes, and the runtime
directory was deleted as a reboot would. The replicas restarted at 36 s and 72 s.

1. **No datagram was fragmented.** The kernels sent 177,253 UDP datagrams; `FragOKs`, `FragFails` and `ReasmReqds` did not move.
2. **Time-to-drop is as on one machine:** 88 ms at the site with a third of it killed and 248 ms in the fleet; 50 and 209 ms with one
   replica down; 76 ms at the site with the whole log down. The VMs' clocks agree only to tens of milliseconds, which is the error of these figures.
3. **None of 13,462 acknowledged writes was lost.** After the total power loss the replicas compared their logs, started a new epoch and had
   a leader 1.8 s after their restart, with no operator. All five promises held.

## What it leaves open

Twelve servers make smaller merged summaries than sixty, although the datagram limit is the same. The scorer takes an `external` fault to last
for its declared interval, so the third flood's fleet figure was 0 ms: the log had returned 6 s before that interval ended.

The 32-core run leaves one more question, which was not run: whether 1,000 servers meet 250 ms when they are not 31 to a core
(see [test-fleet.md](test-fleet.md)). Sixteen 8-core hosts would give the density at which 250 servers met it.

## The test fleet with more cores

On one 32-core VM, the worst site of 1,000 agents takes 0.6 to 1.2 s, and the VM is saturated (`test-fleet.md`). Is that only the wait for a core, or does
something else grow with the fleet? Twelve VMs of 8 cores leave 10 agents per core instead of 31, which should keep them below saturation.

**It is mostly the wait for a core.** In one run of `test-fleet-15gpps.toml` at ba94246, the median site took 166 ms and the worst 254 ms, against about 445 and 620 to 850 ms on one VM. The site that
lost a third took 162 ms, the fleet at most 576 ms, and all promises held. The busiest VM was still 53% busy before the attack and 81% at its peak, since traffic between these VMs
goes through tunnels in user space. Their clocks agree to tens of milliseconds.
