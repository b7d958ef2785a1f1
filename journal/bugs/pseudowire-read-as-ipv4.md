# pseudowire-read-as-ipv4

Found by an independent test on real processes.

- Symptom: Pseudowire frames were dropped as IP.
- Cause: Four bits decided.
- Fix: IPv4 needs a valid checksum, and IPv6 a plausible length, which some MAC addresses still have.
- Test: `pseudowire_is_not_read_as_ip`.
