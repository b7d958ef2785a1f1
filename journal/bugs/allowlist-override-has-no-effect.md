# Override of an allowlist entry has no effect

Found by an independent test of the operator's procedures and an independent check of recorded requests.

- Symptom: It was confirmed and listed, and changed no verdict.
- Cause: Overrides exempt the allowlist, and the request was not checked.
- Fix: It is refused.
- Tests: `override_of_an_allowlist_entry_is_refused`.

The same cause was reported as override-of-allowlist-entry-has-no-effect.
