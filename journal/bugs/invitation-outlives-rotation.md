# invitation-outlives-rotation

Found by an independent test of enrollment.

- Symptom: An invitation still added a host after `retire` had ended the token that created it. One from between `introduce` and `activate` added a host that could never fetch its keys.
- Cause: Only a named token's end ended its invitations. And `join` announces the generation of the token's first authority, which was the older one, so the leader refused the newer certificate that it had just signed.
- Fix: Each rotation step ends every invitation, and a token lists the newest authority first, since an agent may lag a step behind.
- Test: `each_rotation_step_ends_the_earlier_invitations`, `a_host_joins_with_an_invitation_of_an_agent_that_lacks_the_last_step`.
