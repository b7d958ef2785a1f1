# A misspelled column widened a rule

- **Found by** an independent test of the manual.
- **Symptom.** A table `dst_addr,protocol,packet_length` made rules for all UDP of each victim. The columns `ttl_s` and `site` were ignored too.
- **Cause.** Any column was a note unless its name had one of a few words.
- **Fix.** The words of every field and option are refused. In a table with destinations or conditions, so is any column whose cells are all valid conditions, unless it is named like a note.
- **Cost and limits.** Such a table needs a numeric column like `reports` renamed. A plain list's `expires` column is still a note.
- **Test.** `a_condition_under_another_name_is_refused`.
