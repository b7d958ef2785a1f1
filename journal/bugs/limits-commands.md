# Limits of the commands and reports

These stay, for the reasons given.

| limit | why |
| --- | --- |
| A split or mixed-release site announces one attack under several IDs | Its parts cannot agree, and waiting for them would hide the attack. After a heal, the older ID continues and the other ends |
| A sender's crash repeats a webhook | No sender can know whether an unanswered request arrived. The repeat has the same `Idempotency-Key`, but the figures of the server that took over |
| A notification is discarded after a 400, 413 or 422, or after 15 minutes | A site's notifications keep their order, so one that can never be accepted would block all others. `webhook_lost_notifications_total` counts them |
| The record of a wholly suppressed flood ends with the status `suppressed` | The operator has declared that traffic to be no attack, so it must not keep one open. The alert `suppressed_flood` lasts while it passes |
| The list of recent attacks comes from one server of each site | Servers copy what they missed at their start and after a split. A search asks three |
| `analyze` ignores a capture's rate, and needs a baseline or protocol evidence | A capture has no threshold, and is usually sampled or cut. Without a baseline nothing tells a flood from a service |
| An import of over 32 MB is saved in parts | One request, and one entry of the log, must be bounded. It is checked whole first; an interruption fails, says what was saved, and can resume |
| An export fails on an agent that has restarted without the log | It cannot tell whether it has missed a withdrawal. A diverged agent is the exception, since the recovery needs its rules |
| The dashboard asks for a name that a named token replaces | The history records the token's name, which is the verified one |
| A rate just after a withdrawal is too low | It is the mean of a window that still spans the withdrawal. A shorter window would have too few samples |
| An export of over 10,000 rules is not one revision | An agent keeps no snapshot for a slow reader. Every rule that is live throughout is listed exactly once |
| Idempotency keys are shared by all tokens | A retry must work after a token's rotation. Another request with that key is refused with no effect, and the commands' keys are random |
| An attack's pcap has only the example headers once every server of its site is reimaged | Servers copy the records, which hold the evidence. The further 256 headers for each match would multiply that transfer |
| `payload_prefix=0x1703` is 0x00001703 | The field is documented as one integer, and the command prints the whole value |
