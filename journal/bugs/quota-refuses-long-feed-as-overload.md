# A long list of a token with a quota was refused as overload for good

- **Symptom.** A customer had a feed of 60,000 IPv6 rules before the upgrade. At level 4, sending it again returned 429 and "retry within 120 s", although a change that adds no rule must fit. A new customer got a 429 for that list too, and no word of its quota.
- **Cause.** The room for a token's uncommitted parts followed from its quota alone, and exceeding it counted as overload.
- **Fix.** The room follows from the quota or the token's rule count, whichever is larger. Exceeding it is `rule_limit`, and discards the token's parts, so that they do not keep out a corrected list.
- **Tests.** `a_token_above_its_quota_can_upload_its_feed_again`, `an_import_above_the_quota_is_not_streamed_and_its_room_is_bounded`.
