# open-udp-port-classified-closed

Found by an independent test on real processes.

- Symptom: An open port was `closed`.
- Cause: The lookup misses sockets on upper devices.
- Fix: sock_diag lists them, and `closed` ends after a flood. An idle port behind DNAT is still `closed` during one.
- Test: `port_of_a_socket_on_another_device_is_new`.
