# The rare TCP flags of a sparse flood at a closed port passed

- **Found by** `floods --spread`, seeds 48, 69, 111 and 132: whole conversations at a closed port, at 60 to 170 samples a second and site. 0.3.0 passes the first two.
- **Cause.** The first 24 headers lacked the flood's FINs, SYNs or resets, so the rule excluded those flags. At one to five samples a second, they got a rule of their own late or never.
- **Fix.** A match for mixed flags at a closed port omits the flags, unless all are SYNs. Those seeds take 1.0 to 1.3 s.
- **Limits.** A tenth of such a flood that goes to a second port can still take over 3 s (seeds 153 and 195).
- **Test.** `rare_flags_of_a_sparse_flood_at_a_closed_port_are_dropped`.
