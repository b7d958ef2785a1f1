# A download by one kind of device was dropped

- **Found by** the held-out cases `legitimate-tv-download` and `legitimate-windows-update`, without connection state.
- **Symptom.** The bare ACKs of a crowd got a rule.
- **Cause.** Its narrow range of windows was a `new_shape`, its few handshakes were `one_sided`, and its one stack counted in two signals.
- **Fix.** Bare ACKs from ephemeral ports, whose windows vary within a factor of four, are receiving data: their windows are no shape, and they are not one-sided. The TTL of Windows together with its port range does not raise `unrepeated_sources`.
- **Cost and limits.** Without connection state, [a generator that imitates all this](spoofed-acks-with-small-windows.md) needs other evidence.
- **Tests.** `download_by_one_kind_of_device_gets_no_rule`.
