# A large change on a slow link was downloaded again and again

- **Found by:** two independent tests, of the log and of the project's reports.
- **Symptom:** A site of 8 behind 8 Mbit/s had not caught up on 5.7 MB after 90 s and 90 MB. One server at 1 Mbit/s took 10 s for a change that the link carries in 3 s.
- **Cause:** Only a whole frame counted as activity. After 300 ms without one, an agent subscribed elsewhere, which started the record from its first byte while the old subscription's queue still filled the link. A relay's subscribers left it after 3 s and fetched their own copies.
- **Fix:** The connection reports every 100 ms in which bytes arrive, counted below TLS. A replica in the middle of a record stays selected. A relay tells its subscribers by empty chunks, which earlier releases accept too. A replica's connection that keeps delivering an ended subscription is closed.
- **Second cause and fix:** Both relays, and sometimes a standby, still fetched a copy each: 12 to 19 MB in 15 to 20 s. A relay now announces each chunk to its peers. One of a later rank leaves the transfer to it in the first 4.5 s, unless its own is over three times as fast. That alone still sent 15 and 18 MB at a load average near 50, so a server also takes the record from a peer as soon as that has it.
- **Rejected:** Only lengthening the timeout. A server would then stay with one slow replica while the others are fast, so a slow transfer gives one other upstream a trial.
- **Cost:** A replica that fails in the middle of a record is left after 1 s instead of 300 ms. A trial takes a share of a slow link for 1.5 s. A subscriber that sends keepalives but reads nothing is closed after 5 minutes instead of 20 s. If the first relay fails late in a transfer, the second starts from the first byte.
- **Tests:** `slow_links.rs` of `flooddrop-log`, and `the_driver_reports_bytes_that_complete_no_frame`.

The same cause was reported as slow-link-repeats-download.
- **Seen again.** One run took 17.2 s. Of six repeats on a busy 32-core VM, five took 7.3 to 8.1 s and sent 6 to 7 MB, and one took 15.5 s and sent 14 MB, twice the snapshot's size.
