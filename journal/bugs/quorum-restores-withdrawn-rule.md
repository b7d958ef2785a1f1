# A quorum that lacks a withdrawal restores the rule (narrowed)

- **Found by** the model check of the reboot rule.
- **Symptom.** A server applies a withdrawal that its peers cannot fetch, and reboots without the log and with a restored or wiped disk. Its peers confirm the older state, and it enforces the rule again.
- **Fix.** Each round names the server that is furthest in the log. Peers remember that position until they reach it. If that server later asks them with an older state, they report no mark, so it enforces only local rules until it reaches the log.
- **Cost.** The same happens if the lost change was only an unsynced new drop rule.
- **What remains has no fix.** Let the peers be cut off from the server and from the log while the withdrawal arrives. In run A there is no withdrawal, and the server reboots with its own disk: a cut-off server must keep its last rules, so it enforces the rule. In run B it must apply the withdrawal within 5 s, whether or not a peer hears of it, and then reboots with the disk of run A. Its disk, its peers and every message are equal in both runs, so it enforces the rule in both. Waiting for the log breaks P3 in run A, which needs no disk fault; waiting for the peers breaks P3 in run B.
- **Tests.** `quorum_that_has_heard_of_a_lost_withdrawal_restores_no_drop_rule`; `known_bug_quorum_that_lacks_a_withdrawal_restores_the_rule` for run B.
