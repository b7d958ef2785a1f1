# The retry of a long list did not continue, or did not get the first outcome

- **Symptom.** An unchanged feed whose parts took over 9 s got 503 at every retry, although the message promised that a retry continues it. The retry of a saved import streamed all of its rules again, and could
  answer "changed no rule". Of two concurrent requests with one key, one got 503. So did a retry with another token. `rule import --feed` advised to repeat the command, whose new key started from nothing.
- **Cause.** An agent skips only the parts that were streamed to it, and a part without new rules is not. The commit looked for its parts before it looked for its key. A part's ID did not depend on the token that owns it.
- **Fix.** A replica answers a part without consensus if it holds it, or knows its key. A commit whose key is known needs no parts. The token's name is part of the ID. The command line repeats a long request while its 503 shows progress.
- **Tests.** `an_unchanged_feed_that_outlasts_its_timeout_continues_under_the_same_key`, `the_retry_of_a_saved_import_uploads_nothing`, `concurrent_imports_with_one_key_get_one_outcome`,
  `an_import_whose_token_is_revoked_saves_nothing_and_another_token_can_repeat_it`, `a_long_list_is_sent_again_while_its_upload_advances`.
