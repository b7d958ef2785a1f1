# `top` was off by up to one batch of an exporter

- **Found by** an independent test of the change that caused it.
- **Symptom.** A steady 4,000 pps in sFlow batches, measured at random phases on separate processes:

  | batches | duration | before, pps | after, pps |
  | --- | --- | --- | --- |
  | every 0.4 s | 1 s | 3,191 to 4,798 | 3,999 to 4,002 |
  | every 0.7 s | 1 s | 2,796 to 5,598 | 3,998 to 4,026 |
  | every 0.1 to 1 s | 1 s | 1,250 to 6,327 | 3,993 to 4,027 |
  | every 1 s | 0.5 s | 0 to 7,995 | 3,999 to 4,001 |

  Each range is of 16 measurements at 1 s, or 8 at 0.5 s.
- **Cause.** Whole batches were divided by the time for which the tap was open.
- **Fix.** Each exporter has its own table, divided by the time from its last datagram before the tap to its last one in it. A silence that is longer than its intervals counts too, so a burst that ends is not extrapolated. The tap stays open for an exporter's first batch and for the rest of a batch.
- **Cost and limits.** A measurement takes up to 1.25 s, or 0.1 s beyond a longer duration. The error is still up to one batch if the tap opens amid a batch's datagrams, or if the exporter was silent for the 1.25 s before it. Waiting for the batch after the tap's end would add up to 1 s to every answer.
- **Tests.** `rates_do_not_depend_on_the_intervals_of_exporters`.
