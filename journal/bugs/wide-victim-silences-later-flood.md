# A wide victim silenced a later flood at another site

**Trigger.** One site has carpet bombing of a /24. Six seconds later, another site gets a different flood on one of its addresses. No notification named that address or had its evidence. Release 0.3.0 sent a start.

**Cause.** An attack joined any ongoing incident whose victim overlapped its own.

**Fix.** An attack on a part of the victim joins only during the incident's first 4 s, or if it covers a member's victim. A site that detects the same carpet bombing late, and with a narrower victim, now sends a start of its own.
The report still has one row for nested victims; `--prefix` separates them.
