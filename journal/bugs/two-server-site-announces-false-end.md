# Site of two servers announces a false end

Found by an independent test of the connectors.

- Symptom: One of two servers was cut off, and posted `attack_ended` while the flood went on at the other.
- Cause: Only a strict minority delayed that notification.
- Fix: Half of a site delays it too.
- Cost: If one of two servers dies during an attack, its end is announced 5 minutes late.
- Tests: `half_of_a_site_announces_no_end`.
