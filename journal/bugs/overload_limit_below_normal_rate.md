# An overload limit was below a server's normal rate

- **Found by** an independent test of detection.
- **Symptom.** One server carried all of a destination, and dropped 44% of it after the flood.
- **Cause.** The normal rate was divided by the number of servers.
- **Fix.** The limit is at least twice the highest normal rate of any server. Each heavy source or vector also keeps twice its own normal rate; its fair share had been lower, and dropped clients after the flood. Each server reports those rates in summary format 5.
- **Cost and limits.** One more number for each probe in a summary.
- **Tests.** `overload_limit_is_twice_the_normal_rate_of_the_busiest_server`. `overload_limit_of_a_busy_client_is_above_its_normal_rate`.
