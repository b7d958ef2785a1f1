# A moved server listed its old site's attack again

- **Found by** an independent test of the operator's procedures.
- **Symptom.** One ID was listed as ongoing, and as ended after 0 s.
- **Cause.** Stored attacks of any site were returned for the new one.
- **Fix.** Searches return only the server's own site. Discarding every stored attack of another site failed the test of version 1 records, so only ongoing ones are discarded.
- **Tests.** `attack_is_listed_once_after_a_copy_of_its_records_has_moved_to_another_site`.
