# Allowed entries are still dropped

Found by an independent test of the fix for lists that say more than their addresses.

- Symptom: With exit status 0, `rule import` made drop rules of entries marked `pass`, under a key such as `allowed_ips`, or marked `allow` in the middle of a row without a header. A key such as `"action": "allow"` beside `"rules"` was ignored too.
- Cause: The first fix refused only a few exact words in a few positions, and whatever it did not recognize got the default action.
- Fix: `address_list/labels.rs` finds where a list states actions, and there accepts only the import's own: in a column with a name such as `action`, in any column that holds one known action, in flags such as `isWhitelisted`, and under several JSON keys. A known opposite action is refused in every cell, key and title.
- Failed attempt: The first version took every value under a name such as `unban_at` for a flag, and `--column` did not override a word in a note. A further test found that.
- Cost: A note with a word such as `bypass`, a log whose `action` column holds events, and JSON with several unlabelled arrays, need `--column`.
- Limit: Comments are not read. A column with neither a known name nor any known action is a note, since nothing tells it from one.
- Test: `a_list_is_refused_if_it_may_give_an_entry_another_action`.
