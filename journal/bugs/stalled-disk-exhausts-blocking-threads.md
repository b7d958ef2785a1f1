# Overrides on a stalled disk hung the API

- **Found by** an independent test of robustness.
- **Symptom.** After 32 overrides, requests that need no disk got no answer.
- **Cause.** Each history entry took one of 32 threads to wait for the history's lock.
- **Fix.** Only one append at a time takes a thread.
- **Tests.** `overrides_on_a_stalled_history_leave_threads_for_other_requests`.
