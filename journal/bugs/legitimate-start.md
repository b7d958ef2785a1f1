# Steady traffic got drop rules after a first start

- **Found by** an independent test of the detector (legitimate-start-with-many-services and legitimate-start-with-tunnels).
- **Symptom.** Small UDP and tunnel services were dropped 1 to 3.5 s after a site first started.
- **Cause.** The packets that no popular port selected were one vector, with scattered ports and the sum of all rates. `port_scatter`, `portless` or `reflection` then lifted `no_baseline`.
- **Fix.** That vector is divided where its fields depend on the destination, and those three signals need corroboration. A rank correlation alone left rules in 2 of 3,000 simulated starts, whose vectors had under 90 headers of about 40 services. Neighboring destinations with almost equal ports now divide it too.
- **Cost and limits.** A flood without such evidence that runs from the first start becomes the baseline. It has the same samples as a service, and there is nothing earlier to compare.
- **Tests.** `first_start_with_dozens_of_small_services_gets_no_rule`, `every_scenario_file_passes`. `first_start_with_scattered_udp_services_gets_no_rule` has those two seeds.
