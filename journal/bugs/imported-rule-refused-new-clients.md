# An imported rule refused new clients for its whole TTL

- **Found by:** a flood at a game's port that was below a site's threshold. Its rule was still enforced 18 s after its end.
- **Cause:** Only rules from a site's own threshold got the factor `refuses_new_clients`.
- **Fix:** Imports get it too. A site that has only imported another site's rule does not retract the global one, because it may sample too little to tell that the flood has ended.
- **Cost and limits:** The exchange extends an imported rule for 6 s after its evidence, so that of a short flood lasts up to 8 s. An import without a sample gets no factor. One for the fleet's total, or for a flood that has returned, keeps the policy's TTL: with 2 s, pulses of 0.3 s leaked 43 to 49% instead of 3%, and missed P4 (virtual time). They now leak 3 to 9%, and in 1 of 4 runs a pulse still passed before a rule stayed.
- **Test:** `imported_rule_that_refuses_new_players_ends_within_3_s_of_its_flood`.
