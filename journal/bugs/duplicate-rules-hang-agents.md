# duplicate-rules-hang-agents

Found by an independent test on real processes.

- Symptom: Importing 95,000 equal rules blocked every agent.
- Cause: Each edit copied one huge segment.
- Fix: Copies count against the edit budget, so the index is rebuilt instead.
- Test: `import_of_equal_rules_does_not_take_quadratic_time`.
