# Export checks only its last page

A lead of an independent test of the commands, from reading the code.

- Symptom: If a restarted server caught up between two pages, an export of over 10,000 rules would lack the drop rules that the first page held back.
- Cause: A listing kept only the revision of its last page.
- Fix: It has revision 0 if any page does, so the export fails.
- Test: `a_listing_is_held_back_if_any_page_is`.
