# Revoking the first server stopped all changes of the inventory

- **Found by** an independent test of the operator's procedures.
- **Symptom.** An added site got no control entries and no size, with no alert (also revoked-first-server-freezes-inventory).
- **Cause.** The leader wrote as server 0.
- **Fix.** It writes under its own number, at most twice a second.
- **Tests.** `the_inventory_is_committed_while_server_0_is_revoked`.
