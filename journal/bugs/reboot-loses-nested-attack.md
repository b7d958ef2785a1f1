# A rebooted server lost a nested attack

- **Found by** an independent check of clients' records.
- **Symptom.** With one attack on a /24 and another on an address in it, the second record got the /24 as its victim, at a peer too.
- **Cause.** A new detection resumed the first stored attack whose victim overlapped its own, so two detections in the other order swapped records.
- **Fix.** It resumes, or takes the ID of, the attack whose victim is closest in size.
- **Tests.** `rebooted_server_keeps_a_nested_attack`.
