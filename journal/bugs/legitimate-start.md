# Steady traffic got drop rules after a first start

- **Found by** an independent test of the detector (legitimate-start-with-many-services and legitimate-start-with-tunnels).
- **Symptom.** Small UDP and tunnel services were dropped 1 to 3.5 s after a site first started.
- **Cause.** The packets that no popular port selected were one vector, with scattered ports and the sum of all rates. `port_scatter`, `portless` or `reflection` then lifted `no_baseline`.
- **Fix.** That vector is divided where its fields depend on the destination, and those three signals need corroboration. Without it for `port_scatter`, 20 of 300 generated starts still had a rule. With it, none of 1,000 simulated starts on unseen seeds has one (`surges first-start --duration-s 8 --seed 1000 --count 1000`).
- **Cost and limits.** A flood without such evidence that runs from the first start becomes the baseline. It has the same samples as a service, and there is nothing earlier to compare.
- **Tests.** `first_start_with_dozens_of_small_services_gets_no_rule`, `every_scenario_file_passes`.

Two later sweeps of 1,000 unseen first starts each had 0 and 2 false rules (seeds 700138 and 700357: `dst_port=124-65535` at 2.9 and 3.5 s). They are not traced. `known_bug_first_start_with_scattered_udp_services_gets_no_rule` shows them.
