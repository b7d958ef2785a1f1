# protect-observe-drops-at-start

Found by an independent test of the kernel filter on real processes.

- Symptom: After a restart with `--mode observe`, the stored rules dropped packets for 0.5 s.
- Cause: The stored policy was enforced before the changed option reached the log.
- Fix: With that change of the option, the filter is attached only once the policy has the new mode.
- Test: `restart_in_observe_mode_drops_nothing`.
