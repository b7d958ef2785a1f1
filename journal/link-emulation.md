# Emulating a WAN without root

## Problem

Scenarios need delay between sites, datagram loss and partitions, for up to 1,005 processes, on a laptop with no root.

## Options

Only the last was built. The others were rejected on the requirement or on arithmetic, so they have no measurements.

| option | why not |
| --- | --- |
| Network namespaces with netem | Needs root or user namespaces, and netem, which the development kernel lacks |
| A proxy per link | Every site datagram crosses the kernel twice. At 20 sites of 3,000 to 9,000 datagrams/s that is up to 360,000 further system calls per second (computed), on the cores that are being measured, and the proxy's scheduling delay would count as time-to-drop |
| Each node applies a conditions file to what it receives | Puts about 200 lines of test support into the product. They do nothing unless the configuration names a file |

## Design

- **The receiver applies it.** A frame that has left a process is still delivered after that process is killed or paused, as on a real link.
  Delaying in the sender would lose exactly the in-flight acknowledgements that the recovery protocol has to survive.
- **A cut stalls a connection and does not close it.** A real partition gives no signal. A reset would let the failover logic pass tests that it would fail in production.
- **A connection costs two round trips**, for TCP and TLS, so that code which connects on the critical path shows up in time-to-drop.
- **The file is read on demand, at most every 10 ms.** A schedule fixed at the start cannot express "the leader", and a control socket would be a way into a production node.

## What it does not show

There is no bandwidth limit, slow start or retransmission back-off: a healed connection resumes within 25 ms, where real TCP can take many seconds.
The simulator models that back-off, and runs on several hosts use real links.
