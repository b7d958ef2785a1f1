# A withdrawn match was imported again (not reproduced)

- **Found by** an independent check of clients' records, once. The records are lost.
- **Tried.** 240 simulator seeds of 6 sites with a flood below every site's threshold, half of them with one site above it. The rule was withdrawn 0 to 1.5 s after its creation. No server had an automatic rule from 0.5 to 4.5 s later, nor for 6 s after the flood had stopped and the suppression was cleared, 0 to 3.5 s after that.
- **By the code,** every import is checked against the server's suppressions. A site that has not yet applied the withdrawal can import the match under a new ID, and ends it when the withdrawal arrives (`withdrawal_during_a_flood_at_many_sites_holds_against_a_site_that_missed_it`).
