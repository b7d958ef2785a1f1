# Credentials and their rotation

## Problem

Any of 18,000 agents accepts an operator's request and forwards it to the log, but a stolen agent must not be able to act as the operator.

## Authorizing an operator's write

1. *Each agent holds the token and vouches for the request.* Rejected at design: one stolen disk is the operator.
2. *Agents hold only the token's hash, and forward the presented token to the replica.* Built first. It protects a stolen disk, but we had overlooked
   that requests travel through the site's relay: a compromised relay read the token from the first request that it forwarded.
3. *The receiving agent signs the request with a key derived from the token, and only replicas store that key.* Chosen. The agent that the
   operator talks to still sees the token, which a bearer-token API cannot avoid.

## Key type

We took the libraries' defaults, which turned out to be P-384. ring has no assembly for it, so a handshake cost about 5 ms on each side, and
6,000 subscribers that started together never got connected. Certificates are now P-256, with X25519 for the key exchange.
rustls marks its ring provider as deprecated because it has no post-quantum key exchange. We keep it: the alternative adds a C build of
minutes to every installation, and these connections need integrity far more than long-term secrecy.

## Expiry

Certificates do not expire. Expiry would make the log depend on wall clocks and on a renewal service, and its failure would disconnect
the whole fleet at once. Revocation travels through the log instead, and rotation bounds the life of a key.

## Rotation takes three deployments

With two (switch, then retire), the first host to switch presents a certificate that no other trusts yet, and is cut off until the
roll-out ends. So a first deployment only distributes trust. `adjacent_rotation_stages_connect_and_retired_keys_do_not` checks each pair of stages.

## Allowlisting the fleet's own traffic

An allowlist entry is also a hole for whoever spoofs it, so the entries should be narrow and few.

| option | entries for 300 sites of 60 (computed) | hole |
| --- | --- | --- |
| The peer port, any address | 4 | Any flood with that source port passes, to every victim |
| Each pair of hosts | over 2,000,000 | None |
| Each site's covering prefix per /24, with the peer port | about 2,100 | Packets to the fleet's own host addresses, on the peer port |

We chose the last. The operator should still filter spoofed internal sources at the border.
