# protect-hangs-on-unread-output

Found by an independent test on real processes.

- Symptom: A full pipe blocked `protect`.
- Cause: Its main loop printed.
- Fix: A thread prints from a bounded queue.
- Test: `protect_stops_although_nothing_reads_its_output`.
