# protect-cannot-start-on-full-disk

Found by an independent test of the kernel filter on real processes.

- Symptom: With a full disk, `protect` exited at its start, and every packet passed 30 s later.
- Cause: Each start rewrote the keys and the configuration, and failed if it could not.
- Fix: If that fails and the directory accepts no data, `protect` warns and starts from the files of the last run, with the current interfaces and XDP options. Skipping unchanged files would not have covered a changed address or option.
- Test: `protect_restarts_on_a_full_disk`.
