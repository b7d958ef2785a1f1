# A column's name widens a rule

Found by two independent tests of the imports.

- Symptom: `ip,ban_length` with the value 12 gave a rule for a /12, and `signup_ip,last_login_ip` one for the range between them. `dstAddr,destPort` dropped all traffic of the victim.
- Cause: Any one word of a name made its column a prefix length or the end of a range. A first fix stopped splitting camelCase into words, which left the other spellings wrong, and hid conditions in camelCase.
- Fix: All spellings are split alike. The whole name must describe an extent, and an inferred extent that would clear host bits is refused.
- Cost: A table of hosts with their netmasks needs `--column`.
- Tests: `an_unrelated_column_does_not_widen_a_host`, `a_list_that_says_more_than_its_addresses_is_refused`.
