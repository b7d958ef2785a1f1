# Restarted server splits an attack

Found by an independent check of the clients' record, and again in one of three runs after a first fix.

- Symptom: A server restarted during an attack on a /24, and the flood moved within it. The server announced a second ID. In 2 of 12 further runs it kept the ID, but recorded `attack_ended` in mid-flood and lost a match.
- Cause: Its detector knows only the addresses that are flooded now. The first fix joined such detections only if they overlapped in time and all had rules.
- Fix: When a detection of a part of an attack ends, the attack stays open until a sync finds no peer that detects it. An alert without rules inside the victim is a part of the attack, as it is for the other servers' detectors.
- Cost: Such a server can record the end up to one sync (5 s) after its peers.
- Tests: `end_of_a_partial_detection_does_not_end_the_attack_of_the_site`, `alert_of_a_restarted_server_is_part_of_the_attack_on_its_prefix`.
