# A listed host of the other address family stayed pending at every rotation

- **Trigger.** The inventory lists an agent by IPv4 and the replicas by IPv6, or the reverse. The operator installs the agent's files after each step, as the manual says.
- **Cause.** The leader checked the source address of every request, including one that only confirms current keys. So `host keys --wait` never succeeded.
- **Fix.** Such a host may confirm the current step from the other family. That answer has no keys.
- **Cost.** A thief of `authority.json` can confirm in such a host's name, which hides it from `host keys`. Other hosts' confirmations are still checked.
- **Test.** `a_listed_host_of_the_other_address_family_confirms_its_installed_keys`.
