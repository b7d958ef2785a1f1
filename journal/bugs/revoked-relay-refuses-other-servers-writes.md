# Writes through a relay that was just revoked got 401

- **Found by:** an independent check of clients' records.
- **Cause:** Until its connection closed, the replica attributed all relayed requests to the revoked relay.
- **Fix:** It discards them, and their senders repeat them on the next route.
- **Test:** `writes_in_transit_through_a_revoked_relay_are_saved`.
