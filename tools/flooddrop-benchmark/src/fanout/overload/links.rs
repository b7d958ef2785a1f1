//! Puts each replica behind a router with one drop-tail queue, which Raft shares with the stream.
//!
//! The agents, each replica and each router have a network namespace. None has a link to the
//! host's network. The queue is in the router because TCP keeps its own host's queue short.

use std::net::{IpAddr, Ipv4Addr};

use anyhow::{Context, Result};
use flooddrop_xdp::testing::Namespace;
use serde::Deserialize;

/// The first address of the fleet's /12.
pub(super) const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 64, 0, 1);
const QUEUE_LENGTH_MS: u64 = 200;
/// What an idle link sends at once. It also absorbs the lateness of the queue's timer.
const BURST_LENGTH_MS: u64 = 4;
const BYTES_PER_MBIT: u64 = 125_000;

#[derive(Clone, Copy)]
pub(super) struct EgressLimit {
    pub(super) mbit_per_s: u64,
    pub(super) packets_per_s: u64,
}

/// The counters of a queue, as `tc` names them.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct QueueCounts {
    pub(super) bytes: u64,
    pub(super) packets: u64,
    pub(super) drops: u64,
}

pub(super) struct ReplicaLink {
    pub(super) host: Namespace,
    router: Namespace,
}

fn create_forwarding_namespace() -> Result<Namespace> {
    let namespace = Namespace::create()?;
    namespace.run_inside(|| std::fs::write("/proc/sys/net/ipv4/ip_forward", "1"))?;
    Ok(namespace)
}

/// Creates a namespace in which every address of the first `site_count` sites is local.
pub(super) fn create_agent_namespace(site_count: u16) -> Result<Namespace> {
    let namespace = create_forwarding_namespace()?;
    let directory = tempfile::tempdir()?;
    let batch_file = directory.path().join("routes");
    let format_route = |site: u16| {
        let network = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() - 1 + (u32::from(site) << 8));
        format!("route add local {network}/24 dev lo")
    };
    let routes: Vec<_> = (0..site_count).map(format_route).collect();
    std::fs::write(&batch_file, routes.join("\n") + "\n")?;
    namespace.run_command(&format!("ip -batch {}", batch_file.display()))?;
    Ok(namespace)
}

impl ReplicaLink {
    /// Creates the namespaces of the replica with `index` and `address`, as yet without a limit.
    pub(super) fn create(agents: &Namespace, index: usize, address: IpAddr) -> Result<Self> {
        let (host, router) = (Namespace::create()?, create_forwarding_namespace()?);
        router.run_commands(&format!(
            "ip link add inside type veth peer name eth0 netns {}
             ip link add outside type veth peer name replica{index} netns {}
             ip address add 10.1.0.1/32 dev inside
             ip address add 10.2.{index}.2/24 dev outside
             ip link set inside up
             ip link set outside up
             ip route add {address} dev inside
             ip route add default via 10.2.{index}.1",
            host.get_path(),
            agents.get_path()
        ))?;
        // The router must see each segment, to charge it as a packet.
        host.run_commands(&format!(
            "ip address add {address}/32 dev eth0
             ip link set eth0 gso_max_segs 1 up
             ip route add default via 10.1.0.1 dev eth0 onlink"
        ))?;
        agents.run_commands(&format!(
            "ip address add 10.2.{index}.1/24 dev replica{index}
             ip link set replica{index} up
             ip route add {address} via 10.2.{index}.2"
        ))?;
        Ok(Self { host, router })
    }

    /// A packet occupies the link for its bytes or for its share of the packet rate, whichever is
    /// longer.
    pub(super) fn set_limit(&self, limit: EgressLimit) -> Result<()> {
        let bytes_per_s = limit.mbit_per_s * BYTES_PER_MBIT;
        self.router.run_command(&format!(
            "tc qdisc replace dev outside root tbf rate {}mbit mpu {} burst {} limit {}",
            limit.mbit_per_s,
            bytes_per_s / limit.packets_per_s,
            bytes_per_s * BURST_LENGTH_MS / 1000,
            bytes_per_s * QUEUE_LENGTH_MS / 1000
        ))?;
        Ok(())
    }

    pub(super) fn read_counts(&self) -> Result<QueueCounts> {
        let command = "tc -statistics -json qdisc show dev outside";
        let mut queues: Vec<_> = serde_json::from_str(&self.router.run_command(command)?)?;
        queues.pop().context("the router has no queue")
    }
}
