# Who may capture

## Problem

A server ran any capture that a peer's certificate asked for, under any author's name, and `top` gave that peer DNS names without a record.
An agent's credential is meant to propose automatic rules and nothing else. Agents hold only the hash of the fleet's token, so they could not check it for each other.

## Options

| Option | Verdict |
| --- | --- |
| Record each capture in the log | No capture at a site that is cut off, which is when it is wanted. Each refresh of `top` would wake 18,000 servers |
| Send the token along | Every asked server could then write rules |
| The token's public key in each host's credentials | Every host of an upgraded fleet would need new credentials |
| **The token signs, and the log's state has its public key** | Chosen. Named tokens had such a key. That of the fleet's token derives from the request key, which replicas already hold |

The signature covers the request, the asking agent, the one server that answers for a site, and the time. Without the servers, any agent that had received a request could repeat it to its neighbors and get their packets.
A server accepts each signature once, for 5 minutes by the wall clocks or by log time: a clock may be wrong, and log time stands still in a cut.

## What remains

- The server that answers for a site sees that site's packets, and the asking agent sees all of them and the token.
- A server that is cut off accepts a token that was revoked meanwhile, as its own API does. Used signatures are forgotten at a restart.
- An agent's credential still gets rates by header fields, and the records of other servers.
- Before `upgrade finish`, the log cannot hold the key of the fleet's token. Captures at other servers then need a named token.
