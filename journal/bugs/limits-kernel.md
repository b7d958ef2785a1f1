# Limits of the filters and of credentials that stay

## Kernel filter

- **Stripped VLAN tags.** A challenge gets the tag of the host's last SYN-ACK. XDP on Linux 6.1 cannot read a tag that the card has removed.
- **Other clients than Linux** were not available for tests of the challenge. One that does not answer it gets the budget for repeated SYNs.
- **Replies through another interface or a tunnel** leave no flow record, and neither does a full flow table. The socket lookup still recognizes
  TCP connections and connected UDP sockets. A table without a bound would let a flood exhaust the kernel's memory.
- **Every packet passes after the kernel refuses memory, or after the lease ends.** The old rules may lack an allowlist entry or hold a withdrawn
  rule, and those two promises precede dropping. The alert `rules_not_enforced` reports the first, and rules beyond 1,048,576.

## Both filters

- **The in-memory filter passes challenged SYNs.** It returns verdicts and cannot transmit. Dropping them would drop every real client too.
- **No worst-case bound.** Crafted packets and rule sets cost speed, and change no verdict.
- **An allowlist entry exempts all later fragments with its addresses and protocol.** A later fragment has no ports, and can arrive before its first
  fragment, or at another server. Tracking first fragments would therefore drop parts of allowlisted datagrams. `fragment=none` removes the exemption.
- **A packet with an incomplete transport header** does not match an entry with a port, because it has none.
- **A spoofed allowlisted match passes.** Nothing in its headers differs from the traffic that must never be dropped.
- **A batch of over 4,096 rules enters the filter in slices** only if it just creates or just ends rules, narrows no allowlist entry, and adds none after a rule that drops.

## Credentials and numbers

- **Site numbers.** After a restore of `init`'s directory, a new site can get the number of one that the directory lacks, once in 61,000 times, and
  a site that 0.1.0 added gets a new one. The inventory's `id` sets the number, and `./install` refuses to change it under the same name.
  A host that 0.1.0 added gets a new number too; revoke the old one.
- **A revoked host keeps its site's datagram key** until a rotation. A key for each pair of servers would change the exchange's format and cost.
  The guarantees assume hosts that do not lie, and the guide prescribes the rotation.
- **sFlow has no authentication**, so the default accepts only local exporters. Site datagrams are authenticated, and not encrypted.
- **0.1.0's wide allowlist entries stay after an upgrade.** They belong to no feed, like an operator's own, and removing one unasked could drop traffic that relies on it.
