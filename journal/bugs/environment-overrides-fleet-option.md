# A variable sent a command to another fleet

- **Found by** an independent test of the manual.
- **Symptom.** With `FLOODDROP_API_URL` exported, `rule add --fleet DIR` saved its rule in the fleet of that URL.
- **Cause.** The URL had precedence whether it came from an option or a variable. `--agent-config` was ignored in the same way.
- **Fix.** An option that names an agent overrides the variables that do. Two variables that name different fleets are refused.
- **Test.** `an_environment_variable_sends_no_command_to_another_fleet`.
