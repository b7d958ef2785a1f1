# ansible-reuses-ended-invitation

Found by an independent test of enrollment.

- Symptom: After one failed `join`, every later run of the role used the same invitation, even once it had ended or `flooddrop_site` had been corrected.
- Cause: The role got an invitation only while the host had no pending key.
- Fix: The invitation's file is named after its site, and one that the fleet refuses is replaced.
- Test: `.ci/ansible`.
