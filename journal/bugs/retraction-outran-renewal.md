# A retracted rule expired although another site had its flood

- **Found by:** two floods on real processes, with round trips of 300 ms, in 1 of 15 runs on a busy machine; in virtual time, in every run at 500 ms. The sites without a local rule stopped dropping for 0.65 s.
- **Cause:** The retraction reached the sites after 0.77 s of its 1 s, and the next report and its proposal took longer than the rest.
- **Fix:** A retracted rule has 1.5 s. A site retracts after 0.7 s without a report, instead of 0.9 s.
- **Cost and limits:** A rule that refuses new clients ends 2.8 s after its flood instead of 2.5 s (virtual time, 150 ms). If the log has no leader in those 1.5 s, the rule can still expire, and the attacked site proposes it again.
- **Test:** `distant_site_renews_a_retracted_rule_before_it_expires`.
