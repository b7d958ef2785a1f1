# outer-allowlist-entry-ignored

Found by an independent test on real processes.

- Symptom: With an allowlist entry for GRE or VXLAN from a tunnel source, 0 of 200 such packets arrived. In 0.3.0, which did not open them, all did.
- Cause: Only the inner header was searched, so an upgrade would have dropped allowlisted packets.
- Fix: A GRE or VXLAN packet that the allowlist matches is not opened. That costs it a search of the allowlist's tables. IPIP and GUE stay as in 0.3.0, where an entry for a load balancer exempts no flood.
- Tests: `allowlist_entry_for_an_outer_vxlan_header_covers_its_inner_packet`, `allowlisted_gre_packet_is_not_opened`, `allowlisted_gre_is_not_opened`.
