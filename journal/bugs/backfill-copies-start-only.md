# A starting server copied only the start of an attack

- **Found by** an independent test of the connectors.
- **Symptom.** It reported 0.3 s for an attack of 15.1 s, and its history had no end.
- **Cause.** It copied the attack while that was ongoing, and never asked again.
- **Fix.** It asks until each such attack has ended or is detected there.
- **Tests.** `server_that_is_reimaged_as_a_flood_stops_records_the_end_of_the_attack`.
