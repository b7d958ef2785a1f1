# Proxies with connection pools got a rule

**Trigger.** 40 proxies repeat one plaintext segment on 2,000 established connections each. They got the rule of bots that do so from every port.

**Cause.** Only repeated flows tell a pool from ever new connections. The test concluded from 1,000 to 3,000 pairs of headers with one source.
Such a pool has one pair of one flow in 2,000, so many samples had none, and the site tries several times a second.

**Fix.** The test needs 15,000 pairs, with at most one of one flow in 12,000. A full mining window has about 19,000 from 40 sources.

That spared pools of 2,000, but 14 of 16 seeds with 5,000 still got a rule. Telling 5,000 from every port takes about 100,000 pairs, and a site shares headers for 20,000.

**Second fix.** No sender has more connections than the whole vector has source ports, and all pairs of headers show that number: 40 times as many.
The signal now also needs over 12,000 ports in all, of which 35% are below the ephemeral range, where no common stack opens connections by default.

| 40 senders, 10 seeds, virtual time | seeds with a rule before | now |
| --- | --: | --: |
| 5,000 ephemeral ports | 9 | 0 |
| 20,000, or every ephemeral port | 10 | 0 |
| 5,000 common ports out of 1024-65535, or 20000-24999 | 9, 8 | 0 |
| Bots on every unprivileged port, at worst after 317 ms | 10 | 10 |

Bots that use only ephemeral ports get an alert again, as in 0.3.0. Proxies that are tuned to use every unprivileged port, each with thousands of connections
of its own, have the packets of the last row, and both get rules that name them (`tests/undecidable.rs`). Computed: with more than about 50 sources the window has too few pairs, and such a flood gets only an alert.
