# stacked-tags-hide-packet

Found by a review of the documented limits.

- Symptom: The kernel filter passed a frame with over 16 VLAN tags or MPLS labels, whatever the rules.
- Cause: The verifier needs a bound for each loop, and the parser's was 16.
- Fix: The bound is 384, more than an MTU of 1,500 bytes holds. Only a host on the same link can send more, in a jumbo frame.
- Test: `tags_that_fill_a_frame_do_not_hide_its_packet`.
