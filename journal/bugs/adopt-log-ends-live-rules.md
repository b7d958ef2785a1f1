# `adopt-log` ended the local rules of running floods

- **Found by** an independent check of a record of requests.
- **Symptom.** A flood that began after the backup passed for 120 to 150 ms.
- **Cause.** A rule that the restored log lacks looked like a withdrawn one.
- **Fix.** If the log has diverged, the local rule of a running flood stays, as after a possible expiry.
- **Cost.** None measured.
- **Test.** `adoption_of_a_restored_log_keeps_the_local_rule_of_a_running_flood`.
