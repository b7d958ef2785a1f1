# After one large import, a server's history no longer showed its own overrides

**Trigger.** An import of 30,000 rules at any earlier time, and then `PUT /v1/overrides/server/all` on a server that is no archiver.

**Effect.** `GET /v1/history` on that server had no entry for the override, on 3 of 6 servers. Release 0.3.0 showed it on all.

**Cause.** An archiver answered the search, and only the server itself had recorded the override.

**Fix.** The site's members record a server's override too, with that server's name in the message.

**Limit.** The `mode` and `snapshot` entries of such an answer are the archiver's. `category=policy` has the server's own.

**Test.** `server_that_passes_searches_on_still_finds_its_own_override`, in `flooddrop-agent`.
