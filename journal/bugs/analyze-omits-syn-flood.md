# `analyze` omits a SYN flood

Found by an independent test of the connectors.

- Symptom: A capture of a SYN flood with ordinary options gave "No rules."
- Cause: The replay discarded every rule but drops.
- Fix: It keeps challenges, and prints each rule's action.
- Tests: `analysis_of_a_syn_flood_with_ordinary_headers_gives_a_challenge`.
