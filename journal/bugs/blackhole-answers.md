# Three misleading answers about blackholes

| symptom | fix | test |
| --- | --- | --- |
| A customer whose address was blackholed found it in no list and no history | A token with prefixes reads the blackholes inside them | `a_customer_reads_the_blackholes_of_its_own_addresses` |
| In observe mode, `blackhole add` said that the sites blackhole the address, and no router had a route | The reply has the address's mode at the server that was asked | `adding_a_blackhole_in_observe_mode_says_that_it_is_not_announced` |
| A fleet with hosts of both families refused every blackhole, naming an entry that no operator can remove | The refusal gives the cause and the remedy | `a_control_entry_without_a_destination_refuses_with_its_cause_and_remedy` |

The last refusal stays. A host reaches a listener of the other family from an address that the directory lacks, so the entry for the replies has no destination.
Ignoring that entry could blackhole the address, and cut the host off from the log that would end the blackhole. Narrowing it needs a second address for each host in the inventory.
Such a host has both families anyway, so the operator can list it under the other one.
