# restored-fleet-directory-renumbers-site

Found by an independent test of the operator's tools.

- Symptom: A site that was added and renamed after a backup of `init`'s directory got another number after a restore. It then left its policy overrides, and dropped packets.
- Cause: An added site is numbered by a hash of its first name, which only `authority.json` remembered.
- Fix: The inventory can state a site's `id`, and `init` prints that line at a rename. `./install` refuses files that give its site the same name and another number, and prints the line too.
- Limit: Without the `id`, neither the backup nor the inventory has the first name, so `init` cannot recover the number. Copying the files by hand bypasses the refusal. A hash of the hosts' names would instead fail after each replaced host. `known_bug_a_renamed_site_without_an_id_keeps_its_number_after_a_restore` shows what remains.
- Test: `a_renamed_site_with_an_id_keeps_its_number_after_a_restore`, `install_refuses_another_number_for_the_same_site`.
