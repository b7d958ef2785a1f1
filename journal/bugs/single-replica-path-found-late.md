# A site's only path to the log was found after up to 14 s

- **Found by:** an independent test of the log.
- **Cause:** An isolated server outside its site's first eight tried one replica every 2.5 s.
- **Fix:** It tries all of them. After a timeout it retries at once; only a closed or refused connection waits by rank.
- **Cost:** While a site is isolated, each of its servers attempts five connections instead of one.
- **Test:** `the_last_server_finds_its_only_replica_within_5_s`.
