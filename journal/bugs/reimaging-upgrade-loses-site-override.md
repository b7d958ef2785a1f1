# An upgrade that reimages every server loses the site's overrides (open)

- **Found by** an independent check of a record of requests.
- **Symptom.** A site under the override `all` dropped again once its last server was reimaged.
- **Cause.** Overrides travel only in site datagrams, which the other release refuses, and no disk was kept.
- **Fix.** None tried. It needs a client for each released site protocol. Set the override again on the first reimaged server.
- **Tests.** None.
