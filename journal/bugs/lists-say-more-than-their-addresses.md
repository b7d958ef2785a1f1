# Lists say more than their addresses

Found by an independent test of the commands and reports.

- Symptom: With exit status 0, an import left out protocols, ports, second addresses and prefix lengths, made rules of a JSON list's metadata, and dropped entries that the list marked as allowed.
- Cause: Only a header with `src_addr` or `dst_addr` was checked for conditions, and any address in a row could stand in for an empty one.
- Fix: `address_list/ambiguity.rs` refuses each of these. A commented header may have one column. A first fix split every name in camelCase, and so read `banLength` as a prefix length (camel-case-column-widens-rule).
- Cost: Some lists now need `--column` or `--field`.
- Tests: `a_list_that_says_more_than_its_addresses_is_refused`.

The same cause was reported as table-without-field-header-loses-conditions, field-table-ignores-other-address, json-metadata-address-becomes-rule, list-drops-its-allowed-entries, commented-header-ignored, list-loses-addresses-in-annotation and distant-prefix-length-column-ignored.
