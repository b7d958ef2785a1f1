# A control allowlist that covers only the fleet

## Problem

The first allowlist kept about seven entries per site by leaving things open: any source could reach a replica's port, and three servers
in two subnets gave a /20. A flood there got no rule and no alert, and an operator could not drop it. It also went stale, since a running log
never read the inventory, and it omitted neighbor discovery, which a bogon list with `8000::/1` dropped.

## Options

| option | entries at 300 sites of 60 | outcome |
| --- | --- | --- |
| One entry per pair of hosts and direction | 4 million (computed) | Twenty times the log's limit |
| Fix only the source | About 900 (computed) | A spoofed fleet address with source port 7400 would reach any victim |
| Each agent derives the entries for its own address, outside the log | Under 200 on most agents (computed) | The smallest, and always exact. But every agent would need the current directory, and the filter, the detector and `explain` a second source of allow rules. Not built; it is the next step if the entries below cost too much |
| Address ranges on both sides, in the log | 12,905 with consecutive addresses, and 44,105 with three subnets per site | Chosen |

The count grows with the number of address runs per site, *r*: 3*r*² for the site and 40*r* for the 5 replicas and 15 aggregator candidates.
Past 50,000 entries, the smallest gaps inside each site are bridged until the list fits, and `init` says so. The addresses of replicas and
candidates stay exact.

QUIC adds 10*r* for the replicas, and 2*r* for each run of hub addresses. Those entries are left out if they do not fit, as with three subnets per site.

A reply's entry covers only destination ports from 1,024. Otherwise a packet that spoofs a replica's address and port would reach port 443.

Exact sources exposed a second fault: a host with several addresses let the kernel choose the source of its connections. Nodes now bind their peer address.

## Keeping it current

An import by hand would be forgotten, and cannot remove entries. So the leader commits the list, with the site sizes, from its `directory.json`.
During a roll-out, leaders with old and new files alternate, so the directory has a version and the log takes only a higher one. The version is
the time of the change, because a counter would go back with a restored backup.

## Numbers of hosts and sites

The same restore made `init` give a new host the number of a deployed one.

| option | outcome |
| --- | --- |
| Ask the running log for the next number | `init` would need the fleet to be reachable |
| Random, or from the clock | No collision, but a deployed host that the backup lacks gets a second number, so revoking it by name would miss |
| A hash of the name | Chosen: the lost host gets its old number back |

Known numbers are skipped, so only a name that the backup lacks can collide: 1 in 2 billion for a pair of hosts, and 1 in 61,000 for a pair of sites, whose numbers have
16 bits. A host that release 0.1.0 numbered after the backup cannot be recovered this way. It gets a new number and must be installed again.

A renamed site used to get a new number, and so lost its `observe` override. A `former_name` key would rely on the operator knowing that. `init` instead follows the
hosts, which also handles a new site that takes over the old name.
