# The history of heavy churn, on a few servers

## Problem

Every server wrote each global change twice: to its rules file, and compressed to its history. At 3,000 changes a second, the second copy was about a quarter of its disk writes,
with a sync each second. The target was 80 bytes per change, with a history that survives the loss of a third of the site.

## Options

| option | verdict |
| --- | --- |
| Fixed servers record all global changes, and the others none | Not built. At a low rate the history costs nothing, and every search would depend on a peer |
| More than a third of the site records | Not built. It survives any third, but 21 of 60 servers are not few |
| **All record at a low rate, and up to 8 at any rate** | Chosen |

Eight are more than a third of a site of up to 23. At 60 servers, a random third includes all eight once in 20,000 (computed). The hash differs from that of the relays.

A server stores the intervals in which it omitted changes, a minute ahead, so lasting churn costs it one sync a minute. Each server numbers its own entries, so a cursor cannot move
to another. A search therefore goes to the archivers whenever its interval has an omission, even if its first page would be complete here.
An archiver that was down has omitted nothing but lacks changes, so the archivers' answers are compared ([bugs/incomplete-archivers-hid-history.md](bugs/incomplete-archivers-hid-history.md)).

## Measurement

`benchmarks/run agent-cost --cases operator --servers 4`, one run side by side with 0.3.0 on a busy 32-core VM. Half of so small a site are archivers.
The newer version also has a changed filter and rule table.

| | bytes per change: the median server, the worst | wake-ups/s of the API's threads | their unscaled % of a core |
| --- | --- | --- | --- |
| 0.3.0 | 81, 113 | 17.4 | 0.15 |
| With archivers | 62, 114 | 10.3 | 0.08 |

An archiver writes as much as before, and misses the target. The events of `/v1/events` are still complete on every server, at 3 to 8 MB under churn. The omitted blocks share that memory.
