# A relay or hub on a slow link held healthy servers back

**Symptom.** With 700 kbit/s to 2 Mbit/s on one relay's WAN link, and somewhat more in changes, its peers were 6.7 to 9.7 s behind although their own links were idle.
Release 0.3.0 reached 10 s too. In virtual time, one such hub put every site behind it 13 s back in 30 s.

**Cause.** Only a stall replaced a relay, and only a rate under 1.6 Mbit/s a source. A stream that flowed, but more slowly than the log grew, counted as healthy.
A site that left such a hub also returned to it 3 s later, since it was the nearest and claimed to be current.

**Fix.** A server sums how much less the log time advances than its clock. At about 0.5 s on a relay, or 1 s on a standby, it asks for reports. If a source is 1 s ahead,
the relay leaves its hub, or the standby takes the role. No site moves to a hub that is behind it. The lag now peaks at 1.6 s in virtual time, and peaked at 3.4 s on processes.

**Cost.** A standby cannot tell whether it shares the slow link, so it tries at most every 15 s. With 1.8 times the rate of a shared link on offer, the site lacked 8.6 s after 15 s, instead of about 6.6.
Closing the old relay's connection gained nothing there. The slow server also takes the role back every 15 s.

**Tests.** `a_relay_that_falls_behind_on_its_own_link_is_replaced`, `a_hub_that_falls_behind_is_left`, `a_site_whose_link_is_overloaded_changes_its_relay_rarely`.
