# Restart distorts the traffic plot

Found by a trial of the dashboard.

- Symptom: After the page's agent restarted, the plot jumped from 8 to 14 Mpps.
- Cause: The fleet's sum lacked that site's earlier points. A process's first rate also covered the kernel's totals of earlier processes.
- Fix: The series starts where every site has points, and the first reading gives no rate.
- Cost: A restart shortens the plot for 5 minutes.
- Tests: `traffic_series_starts_when_every_site_has_points`, `totals_of_an_earlier_process_are_no_rate`.
