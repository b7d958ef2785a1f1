# Suppressed vector is missing from the passed rate

Found by a trial of the dashboard.

- Symptom: With 4 Mpps dropped and a withdrawn vector of 2 Mpps passing, the victim showed "Passed 0 pps".
- Cause: A victim's counts skipped suppressed samples.
- Fix: They count them in a field of their own, which enters only the reported rates.
- Cost: Two more counts for each measured victim in a summary.
- Tests: `suppressed_vector_counts_as_passed_beside_a_dropped_one`.
