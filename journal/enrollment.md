# Enrollment, the directory in the log, and renewal

## Problem

An operator's trial at 300 sites of 60 servers found that `init` left 24 GB to copy, since each host got the 1.4 MB `directory.json`. Each new host needed the
root keys, a rotation took 54,000 restarts, and an agent with an older file could not revoke a new host by name.

## Where the directory lives

| option | an agent holds, at 18,000 hosts | result |
| --- | --- | --- |
| Structs with strings in the log's state | About 1.5 MB (computed) | Rejected: 27 GB over the fleet |
| Only each site's size and a few endpoints; the rest at the replicas | About 40 kB (computed) | Rejected: `status` and `top` would need the log during an outage, and a restore could not take lost hosts from the agents |
| Each site's hosts as one encoded byte string | About 0.45 MB (computed) | Chosen. An enrollment rewrites one site |
| The same, compressed | Less | Rejected: the state's digest would depend on the compressor's version |

Invitations and the hosts' key hashes are in the state machine but not in the streamed state, so an invitation or a renewal costs the agents nothing.

## Who sees which secret

The application goes through any agent, and the invitation's creation through a relay. Neither may be able to use it, or to read a site key. So the log holds only a public key that follows from the
token, the host signs its application, and the relayed answer has only a certificate. With that, the host asks the leader itself over mutual TLS, which needs no encryption of our own.
The token carries the whole root certificate (650 characters) in place of a fingerprint, so `join` opens no unverified connection.

Every epoch ends all invitations. That is the only way in which a restore cannot revive a used one without asking anybody.

## Renewal

Certificates still have no expiry, for the reason in `credentials.md`. The three steps stay, but only the replicas get files. The alternative, replicas that generate each generation themselves, could not replace the root.

- **Automatic renewal would have made a rotation useless after the theft of a replica.** Its intermediate can sign a certificate in any agent's name, and fetch the next generation with it.
  The leader therefore records each host's public key, and a new key replaces it only once the host has used it, so that a lost reply locks nobody out.
- **Renewed keys are not kept in the data directory.** A wiped disk would then return with a key that its host has replaced, which is what a thief has.
- **An agent that misses a step hears nothing from the log.** Polling while disconnected would add 18,000 handshakes to every outage, so only a refused certificate triggers the request.

## A stolen `authority.json`

In 0.3.0 new keys travelled only as files, so a rotation locked its thief out. With renewal, `init` on a copy of the file and an agent at another address got the new site key at `introduce`.
The file has the root key, the shared token, and the private key of every listed host, so no certificate tells such a host from the thief.

| option | result |
| --- | --- |
| Listed hosts register a key of their own at their first contact | Rejected: 18,000 commits at each fleet's start, and any `./install` or reimage would look like a theft |
| Listed hosts get their keys only as files | Rejected: a rotation would touch 18,000 hosts again |
| The leader dials the host's address, and asks it | Rejected: it needs a client identity for each retired generation, and adds only the port to the next row |
| **The request must come from the host's address** | Chosen. Agents already bind it for the control allowlist. It also stops a copy of one host's `credentials.toml` |

The file had four more ways in, now closed: a root-signed certificate for an enrolled host skipped the check of its key; the old intermediate could "restore" a new host; the old token could invite one,
directly or through a new named token; and the log took the leader's own directory operations from any operator's token. The last is read from the code, and has no test.

**What remains.** A thief who can complete a TCP handshake from a listed host's address is that host. One who poses as a replica can rewrite the log, as in 0.3.0, and so add a host.
A host or named token that the thief created before the rotation stays until it is revoked.

## The reboot rule while a site changes

Our first plan was Raft's: a new server votes only after a majority of the old ones has its enrollment. It changes no outcome. A server with an old disk whose old peers are all cut off sees the same
messages in either design; the acknowledgements would only have redefined "majority" in the guarantee. What does matter is to count only the members that the server's own state lists. Without that, the model finds a
withdrawn rule returning when 2 servers grow to 3, and when 3 shrink to 2.

| members before and after | 1, 3 | 2, 3 | 2, 4 | 3, 4 | 3, 1 | 3, 2 | 4, 2 | 4, 3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| States, with one fault | 141,448 | 43,139 | 3,163,210 | 491,094 | 6,175 | 4,662 | 27,536 | 27,332 |

## What an enrollment costs

We expected the directory to dominate. The control allowlist does: a site's range is in about 110 entries, one for each replica, aggregator and hub, and direction.

200 hosts joined one after another. Three replicas and two agents ran over TLS in one network namespace, on a loaded 32-core VM; the other hosts were only listed. One run each.
CPU time is per enrollment, above the idle rate.

| fleet, and the new hosts' addresses | build | rule changes | CPU at an agent | CPU at the leader | median `invite` and `join` |
| --- | --- | --- | --- | --- | --- |
| 6 hosts; consecutive | release | 38 | 1.5 ms | 6 ms | 99 ms |
| 18,000; consecutive, each at another of 100 sites | release | 219 | 2.7 ms | 31 ms | 102 ms |
| 18,000; scattered at one site, with exact ranges | release | 966 | 7.6 ms | 56 ms | 95 ms |
| The same, with at most 8 ranges for that site, and 2 s between updates | dev | 26 | 1.7 ms | 25 ms | 111 ms |

With exact ranges, the site's entries grew as their square, and the hubs' 20,000 entries were dropped and added again each time that they crossed the limit of 50,000. We did not measure the last row's two changes apart at this size;
the 2 s alone took the first row from 38 changes to 10, and left the second at 219. The leader's time is mostly the recomputation of the whole allowlist, off the log's thread, once for each update.

An agent's files take 10 kB at either size, in place of 1.44 MB. With all 200 running, `all_200_hosts_rotate_every_key_during_a_flood` enrolled them in 3.3 s from ten clients, and took the three steps in 9.5 s (dev build).

## Why a replica's files can exceed 100 kB

A replica's `directory.json` is the inventory, at 80 bytes for each *listed* host: 1.45 MB for 18,000, and 100 kB for about 1,100. Enrolled hosts are not in it, so a fleet that enrolls its agents meets the target on every host.

- It is the only way in which listed hosts reach the log. Any replica can be the leader that merges it, and each entry has a name, a number and an address that the operator chose.
- A bootstrap or a restore has no current log to read them from. It needs the addresses to ask the agents for later revocations (`recovery/revocations.rs`).
- Below feature level 4 the log has no directory, and the leader takes the sites' sizes and the control allowlist from the file.

Compression does not meet the target either. For 300 generated sites of 60, `xz -9` left 35 kB with consecutive names, numbers and addresses, 118 kB with the hashed numbers of hosts that were added later, and 206 kB with scattered names and addresses too.

## What failed

- A new log's first command has the directory, but a restarted leader also issued that command while it replayed an older log. A replica of 0.3.0 would have stopped at it. The leader now waits for a quorum read that shows an empty log.
- The authority of 0.3.0 has a path length of 0. rustls ignores that of a trust anchor, but OpenSSL does not. Replacing `ca.pem` broke the promise that `init` keeps it, so the reissued certificate is `enrollment-ca.pem`.
- A leader that still had the previous step's files told an agent that its keys were current, and the agent never asked again.
