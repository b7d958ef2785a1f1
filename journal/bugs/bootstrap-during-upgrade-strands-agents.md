# `log bootstrap` during an upgrade stranded the old agents

- **Found by:** an independent check of clients' records.
- **Symptom:** Agents of 0.1.0 stayed disconnected after `adopt-log`, with no warning.
- **Cause:** A replacement log always started at the latest feature level.
- **Fix:** It starts at the level of the oldest agent that answers, or at the level that the initial policy needs.
- **Cost and limits:** Only up to 15 agents are asked.
- **Test:** `replacement_log_has_the_level_of_the_oldest_agent`.
