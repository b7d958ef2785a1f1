# restored-fleet-directory-renumbers-site

Found by an independent test of the operator's tools.

- Symptom: A site that was added and renamed after a backup of `init`'s directory got another number after a restore. It then left its policy overrides, and dropped packets.
- Cause: An added site is numbered by a hash of its first name, which only `authority.json` remembered.
- Fix: At a rename, `init` records the number in `INVENTORY.lock`, beside the inventory, where a restore of its output directory does not reach. The inventory can also state a site's `id`. `./install` refuses files that give its site the same name and another number.
- Failed attempt: Only printing the `id` to add. An operator who skipped that and copied the files by hand still renumbered the site. A hash of the hosts' names would instead fail after each replaced host.
- Cost: One more file to keep, only after a rename.
- Test: `a_renamed_site_without_an_id_keeps_its_number_after_a_restore`, `a_renamed_site_with_an_id_keeps_its_number_after_a_restore`, `install_refuses_another_number_for_the_same_site`.
