# A starting server confirmed a write before it enforced it

- **Found by** an independent test of the log (also as write-answered-before-enforcement).
- **Symptom.** For up to 85 ms after a 201, the rule was a 404 there.
- **Cause.** The reply overtook the read barrier.
- **Fix.** The reply waits until the server is ready. After 2 s it becomes a 503 that says that the change is saved.
- **Cost and limits.** Such a reply is up to 2 s later.
- **Tests.** `write_through_a_rebooted_server_is_enforced_there_by_its_reply`.
