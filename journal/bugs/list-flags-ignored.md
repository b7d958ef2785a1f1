# An import ignored some flags of a list

- **Found by** an independent test of the fix that had made ordinary blocklists importable again.
- **Symptom.** Entries with `Is Enabled` or `should_block` false, or with a value under `whitelisted_by`, became drop rules. `allow import` accepted the key `block_rules`.
- **Cause.** To accept `unban_at` and `ban_count`, that fix ignored most names that have further words beside the action's.
- **Fix.** The default is reversed. A name with an action's word anywhere marks its entries, and each mark must agree with the import. Only quantities and expiry times are exempt, and `--column` overrides every mark that is not definite.
- **Failed attempt.** A further test found that the first version exempted flags such as `drop_packets`, read a zero among counts as a no, and took any key with `block` for a label of the lists below it. A column of flags is now a flag under any such name, and the keys that tell lists apart must be only labels. A negation then inverted every later word, as in `no_captcha_whitelist`; a distant one now yields both readings.
- **Cost.** A harmless column such as `accept_language` needs `--column`.
- **Test.** `a_list_is_refused_if_it_may_give_an_entry_another_action`, whose table has the lists of both mistakes.
