# Deployment under systemd

The units had only been checked with `systemd-analyze`, and `install` had only been read. They were now run on three Debian 12 containers
(`systemd-nspawn`, systemd 252) on a private bridge, each with an agent and a replica. One host had its own directories:
`/srv/flood drop's %data`, `/run/custom/fd` and `/home/log`.

## What failed

| finding | change |
| --- | --- |
| A runtime directory from the inventory did not exist, so the unit failed with `226/NAMESPACE`. The manual said to create it, but a reboot empties `/run` | A privileged `ExecStartPre` creates a missing directory. It leaves an existing one alone, since that may be `/srv` itself |
| `ProtectHome=yes` hid a data directory under `/home`, despite `ReadWritePaths` | Such a host gets `ProtectHome=read-only` |
| `install` exited with 0 for a replica in a restart loop. A rolling restart would have gone on to the next host | It waits with `flooddrop wait`, and prints the unit's log on failure |
| `install --boostrap` was taken as no option | Unknown arguments are refused |
| Files from a newer `init` replaced those of a node whose release could not read them. I found this by accident, with a stale package | `install` runs `--check` first |
| By reading: removing the package left both units enabled | `prerm` stops and disables them. An upgrade restarts nothing |
| By reading: `flooddrop status` on a server needed a token, which no host has, and with `remote_api` a URL too | The commands read the host's `agent.toml`, and use a read-only token derived from its private key |

## Options that lost

- **`Type=notify`** would make `systemctl restart` wait by itself, but the first replica of a fleet cannot become ready. `install` waits for readiness only if the node was ready before.
- **The fleet's read-only token on every host** would stay valid after the host is revoked. The derived one works at that node only.
- I assumed that `ExecStartPre=+` runs outside the unit's mount namespace. systemd 252 still resolves `ReadWritePaths` for it, so my first fix stopped every unit from starting. The paths need the `-` prefix.

## What ran

Install from the .deb; a 5 Mpps flood by sFlow; during it, all three steps of a key rotation (18 restarts, and a write after each step); a reboot of one host; a reinstall
of the package; `SIGKILL`; removal. All three agents then listed the attack under its first ID. `demo` passed as `nobody`, from the package and from `cargo install --git`.

Not covered: a real power loss, another distribution, and an upgrade between two different releases. The containers share one kernel.
