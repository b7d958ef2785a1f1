# An sFlow site ignored the mode of the victim's prefix

- **Found by** an independent test of the connectors.
- **Symptom.** `observed` and `unmitigated` were swapped, so the critical alert could not fire.
- **Cause.** The status used the site's mode.
- **Fix.** It uses the victim's.
- **Tests.** `status_without_a_data_plane_follows_the_mode_of_the_victim`.
