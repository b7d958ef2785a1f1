# Rules on the payload skipped the breadth check

- **Normal traffic.** `payload=0:17fefd00` matched all of a server's normal traffic and was saved without confirmation, although the equal `payload_prefix` was refused. The check now tests the four bytes that a sample has. Later bytes and names remain unchecked. Test: `payload_that_most_of_the_baseline_starts_with_is_broad`.
- **Lists of names.** After an import of 60,000 names for one destination, the kernel filter took 1.1 to 1.9 ms for each UDP packet to it, and 8 µs for an allowlisted one (`send` on a veth pair, on a busy 32-core VM). A list with over 1,000 such rules now needs confirmation. That is a guard and no cure: rules are counted only within one request, and the cure is the table of suffixes in `deferred-conditions.md`. Tests: `long_list_of_names_for_one_destination_needs_confirmation`, `known_bug_time_per_packet_grows_with_the_names_of_one_destination`.
