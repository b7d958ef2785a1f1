# What only several machines can show

## The questions

On one machine, datagrams cross loopback with a 65,536-byte MTU, all processes read one clock, and SIGKILL keeps the page cache.

1. Does every site datagram fit a real 1,500-byte link, or does the kernel fragment some?
2. Does time-to-drop change when a site's servers are on separate kernels, clocks and links?
3. Does every acknowledged write survive a real power loss, which discards unsynced data, of one replica and then of all?

The smallest cluster for these has two hosts for agents, with every site spread over both, and one host per replica of three.
