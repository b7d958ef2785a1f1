# detached-interface-reported-attached

Found by an independent test on real processes.

- Symptom: A deleted interface stayed in the status.
- Cause: Attachments were read once.
- Fix: Each renewal reads them, and alerts.
- Test: `deleted_interface_is_reported`.
