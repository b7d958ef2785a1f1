# A failed announcing site silenced every other site

**Trigger.** The site that sent `attack_started` for a flood at several sites stops, or is cut off. If it stopped, no update and no `attack_ended` came.
If it was cut off, it sent the end while the flood went on elsewhere, and nothing followed. Release 0.3.0 sent each site's end.

**Cause.** A site marked its attack as delivered as soon as another site's start was accepted, and nothing could undo that.

**Fix.** Such a site is on standby, and its start stays pending. It gives up its notifications only once its attack has ended and the announcer has reported
after that. If the announcer is silent for 16 s, or has sent its end, the coordinator picks another site. A site without a coordinator announces by itself.

| 4 sites of real agents, a flood until second 44 | before | now |
| --- | --- | --- |
| No fault | start, end at 50 s | the same |
| The announcer is killed at 9 s | start | also a start at 24 s, and its end at 51 s |
| All sites are cut off from each other at 9 s, and the announcer's flood stops | start, end at 15 s | also each other site's start at 17 s, and its end at 50 s |

The price is a second start after such a fault, or if a site was down at the end. With 6 sites of 3 agents, of which one after another was killed or paused for 65 s, there was one start and one end.

Sending the end under the first site's ID would need that site's record at every other site.
