# protect-observe-still-drops

Found by an independent test on real processes.

- Symptom: `--mode observe` dropped packets, at the start and under overrides.
- Cause: The stored policy applied.
- Fix: Overrides are removed, and the filter is attached afterwards.
- Test: `restart_in_observe_mode_drops_nothing`.
