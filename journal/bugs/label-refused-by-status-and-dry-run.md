# label-refused-by-status-and-dry-run

Found by an independent test of enrollment.

- Symptom: `status --site label=VALUE` was a usage error, and `rule add --site label=VALUE --dry-run` failed if two sites had the label.
- Cause: Both passed the selector on as the name of one site.
- Fix: `status` lists every selected site, and a dry run uses the first one's samples.
- Test: `a_label_selects_the_sites_of_the_status_and_of_a_dry_run`.
