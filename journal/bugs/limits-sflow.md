# Limits of sFlow that stay

- **Jumbo frames count up to seven times.** A sample of a 9,000-byte frame equals that of six segments which receive offload has merged, and sFlow has
  no field for the MTU. Counting it once would divide a flood's rate by up to 45, and floods arrive from the Internet, which carries no jumbo frames.
  No other field separates them. hsflowd and pmacct add 4 bytes to `frame_length` and report them as `stripped`, as a switch does for the checksum that it removes.
  hsflowd's eBPF sampler passes on `skb->len`, but not `gso_size`. The length says nothing either, since the last merged segment may be short.
  Test: `known_bug_jumbo_frame_counts_as_one_packet`.
- **hsflowd's pcap module repeats its total of drops.** A total of up to 19 gives the same counters as an even loss of up to 95%, and is read as that loss.
  This scales all of a server's traffic alike, which is no evidence of a flood. The opposite reading hides floods.
