# History lacks a site override's author

Found by an independent test of the commands and reports.

- Symptom: Only the server that took the request recorded who had set or cleared a site's override.
- Cause: The request's handler wrote the entry.
- Fix: It also sends the entry to the site's members. The replicated override cannot supply it, since a cleared one has no author.
- Cost: A server that is down or cut off then lacks the entry.
- Tests: `every_server_of_the_site_records_who_changed_its_override`.
