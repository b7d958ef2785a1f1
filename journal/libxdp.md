# Sharing an interface through libxdp

**Problem.** An interface has one XDP program. With libxdp's dispatcher attached, flooddrop refused to start, and with flooddrop first, `xdp-loader` and `xdp-filter` got `EBUSY`.

| Option | Verdict |
| --- | --- |
| Implement libxdp's protocol, with a dispatcher of our own | Rejected by reasoning: an older libxdp refuses a newer dispatcher, so our version would lock other programs out |
| Link libxdp | Every host would need it, libbpf and libelf, for a feature that few use |
| **Write the entry program as an ELF object, and run `xdp-loader`** | Chosen. The component only tail-calls the pinned program array, so restarts and upgrades never change the dispatcher |

The dispatcher is not the default, because it needs `CAP_SYS_ADMIN` and cannot keep multi-buffer support: libxdp loads a component without that flag, and all programs of one array must agree.
`auto` joins a dispatcher that exists. Giving the unit's agent that capability would make it root, so a privileged step of the unit joins before the agent starts.

One test, in QEMU guests, attaches before and after `xdp-filter`:

| Linux | libxdp | Result |
| --- | --- | --- |
| 6.1 | 1.3.1 (Debian 12) | Passes |
| 6.12.124 | 1.3.1, and 1.5.4 (Debian 13) | The kernel refuses the component, and `xdp-filter` keeps working |
| 6.12.124 | 1.6.3 | Passes (one run, outside CI) |

That kernel counts a tail call as a change of the packet, which the replaced function must also make. Load balancers that add a header meet the same check, and
[libxdp's workaround](https://github.com/xdp-project/xdp-tools/pull/509) covers both. I had expected Debian 13's version to have it.
