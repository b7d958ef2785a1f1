# Agent without a state gives definite answers

Found by an independent check of recorded requests.

- Symptom: A wiped agent listed no tokens, feeds, revocations or suppressions, with 200.
- Cause: The empty state was read as the log's.
- Fix: These lists answer 503 until the agent has a state.
- Tests: `agent_without_a_state_lists_nothing_as_empty`.
