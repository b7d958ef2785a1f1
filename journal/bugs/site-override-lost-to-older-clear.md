# An earlier clear erased a later site override

- **Found by** four independent tests (also as site-override-undone-by-earlier-write, earlier_clear_beats_later_override and upgrade-undoes-site-override).
- **Symptom.** An override that was confirmed as durable vanished when a restarted, paused or upgraded server met its site.
- **Cause.** Each target was one last-writer-wins register, ordered by round. Rounds start at a random number and stop during a pause.
- **Fix.** The overrides are an observed-remove set, with one register for each process that sets a target. A hybrid clock was rejected on paper: one wrong clock would reverse the order. A register for each server was rejected too, since a wiped server would reuse its sequence numbers.
- **Cost and limits.** The repair message changed, and the file has an appended list of versions. Registers that earlier releases wrote keep their order by round. Each scope still remembers only 256 registers, so a server that was down for that many can bring back a cleared override of one rule; clears of `all` are forgotten last.
- **Tests.** `override_on_a_restarted_or_wiped_server_survives_an_earlier_clear`, `clear_in_a_split_site_ends_only_the_override_that_it_has_seen`, `overrides_of_earlier_releases_keep_their_order_and_can_be_cleared`.
