# `run` exempted a server after a brief fault

- **Found by** an independent test of robustness.
- **Symptom.** A pause of 0.1 s excused a flood that was never dropped.
- **Cause.** A fault in a pulse's first 3 s exempted the server from the whole pulse.
- **Fix.** Such a server must drop from 5 s after its fault.
- **Cost and limits.** None measured.
- **Tests.** `brief_pause_does_not_exempt_a_server_that_never_drops`.
