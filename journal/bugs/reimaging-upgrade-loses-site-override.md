# An upgrade that reimaged every server lost the site's overrides

- **Found by** an independent check of a record of requests.
- **Symptom.** A site under the override `all` dropped again once its last server was reimaged.
- **Cause.** Overrides travel only in site datagrams, which the other release refuses, and no disk was kept.
- **Fix.** A server with an empty disk answers the first probe of 0.1.0 or 0.2.0 with that release's repair request, and merges the registers of the reply. An independent test showed that the first version refused 0.1.0's datagrams of over 1,232 bytes.
- **Cost and limits.** The old servers count the sender as a crashed member for 1.5 s. If no old server probes the first reimaged one within 700 ms, that one drops until it is probed.
- **Tests.** `site_override_survives_an_upgrade_that_reimages_every_server`, in `.ci/upgrade`.
