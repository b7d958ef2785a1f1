# A restart in a site's first seconds gave steady traffic an onset

- **Found by** the promise check, in 3 of 7 runs of its first workload with phases: those that began with a rolling restart. Release 0.3.0 has it too. An earlier failure of this kind had been attributed to `restart-resets-site-rate.md`.
- **Symptom.** All servers of a site restarted within its first 3.5 s. Steady ACKs with constant fields, at twice the threshold, then got drop rules, which their own traffic renewed for good.
- **Cause.** Without a baseline, a vector has an onset if its oldest recent sample is younger than the history. The history was imported from disk, but the recent samples began with the process, so every vector had one.
- **Fix.** The vector's age is compared with the time for which the process has had samples. Without a restart, that is the history's span.
- **Cost and limits.** A flood that begins while such a site restarts needs evidence of its own, like one that runs at its first start.
- **Tests.** `steady_traffic_has_no_onset_at_a_restart_during_start_up`.
