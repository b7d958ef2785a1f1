# An empty site took a diverged hub's state

After a restore, a site with empty disks could take its first snapshot from a diverged hub, and then stayed diverged until `adopt-log`.

**Cause.** A hub counted as a source from its first frame, the greeting. Its report, which tells of the divergence, is the second.
Any event between the two made the relay subscribe. It was reproduced in the simulator only, with a slow link.

**Fix.** A hub is a source only after its first report. The two frames are sent together, so that costs no round trip.
A hub that has not yet noticed its divergence still serves its state.

Test: `empty_site_waits_for_the_first_report_of_a_diverged_hub`.
