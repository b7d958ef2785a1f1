# A plain list lost a condition or a range

- **Found by** an independent test of the manual.
- **Symptom.** `-A INPUT ! -s NETWORK -p tcp --dport 22 -j DROP` dropped all traffic of the exempt network. `"range": [FIRST, LAST]` became two hosts.
- **Cause.** Every other word of a line was an annotation, and only a pair inside an array was taken for a possible range.
- **Fix.** A firewall's negation, destination or condition needs `--column`. A pair of hosts under a key that ends with `range` is refused.
- **Cost and limits.** A bare `tcp` or `22/tcp` stays a note unless a word such as `deny` precedes the address, since blocklists name the attacked service in that way.
- **Test.** `a_plain_list_with_a_range_an_option_or_a_firewall_condition_is_refused`.
