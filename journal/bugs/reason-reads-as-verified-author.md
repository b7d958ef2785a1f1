# A reason could imitate a verified author

- **Found by** an independent test of the commands and reports.
- **Symptom.** With an empty user, `alice: ticket 42` was printed like a write with her token.
- **Cause.** The empty user was left out.
- **Fix.** It is printed as `no user`.
- **Tests.** `a_reason_does_not_read_as_a_verified_author`.
