//! Servers that share one service address behind a router, whose namespace also holds every client.

use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use flooddrop_xdp::testing::Namespace;
use rand::{Rng, RngExt};

use crate::{KillOnDrop, wait_until};

/// The address on which every server serves. The router picks a server by the client's address.
pub const SERVICE_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
/// The router's address, and the source of any client that binds no other.
pub const CLIENT_ADDRESS: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 1);
/// Clients and spoofed frames draw their sources from this prefix, which is local to the router.
const SOURCE_PREFIX: &str = "32.0.0.0/3";
/// The spoofed hosts that answer the servers' replies, as a few do on the Internet.
const ANSWERING_PREFIX: &str = "32.0.0.0/8";
/// The `SO_MARK` that lets a socket send from the rest of [`SOURCE_PREFIX`].
pub(super) const CLIENT_MARK: u32 = 1;

pub(super) fn draw_source_address(random: &mut impl Rng) -> Ipv4Addr {
    Ipv4Addr::from_bits(random.random_range(32 << 24..64 << 24))
}

/// The namespaces disappear with this value and their last process.
pub struct TestNetwork {
    /// The router. Its interface `serverN` leads to server N.
    pub clients: Namespace,
    /// Each server has the interface `eth0`.
    pub servers: Vec<Namespace>,
    /// The namespaces between the router and the servers, if there are any.
    wires: Vec<Namespace>,
}

impl TestNetwork {
    /// Creates the router and `server_count` servers.
    pub fn create(server_count: u8) -> Result<Self> {
        Self::create_with_processors(&vec![None; server_count.into()])
    }

    /// Like [`Self::create`], but each server's frames interrupt one of `processors`, as a card's
    /// do. They wait in that processor's backlog, whose loss the server's counters miss.
    pub fn create_with_interrupts(processors: &[usize]) -> Result<Self> {
        Self::create_with_processors(&processors.iter().copied().map(Some).collect::<Vec<_>>())
    }

    fn create_with_processors(processors: &[Option<usize>]) -> Result<Self> {
        let clients = Namespace::create()?;
        clients.run_inside(|| {
            [
                ("ip_forward", "1"),
                ("conf/all/rp_filter", "0"),
                ("conf/default/rp_filter", "0"),
            ]
            .into_iter()
            .try_for_each(|(name, value)| {
                std::fs::write(format!("/proc/sys/net/ipv4/{name}"), value)
            })
        })?;
        clients.run_commands(&format!(
            "ip address add {CLIENT_ADDRESS} dev lo
             ip route add local {SOURCE_PREFIX} dev lo
             ip rule add priority 1 from {ANSWERING_PREFIX} lookup main
             ip rule add priority 2 from {SOURCE_PREFIX} fwmark 0/{CLIENT_MARK} blackhole"
        ))?;
        let mut network = Self {
            clients,
            servers: Vec::new(),
            wires: Vec::new(),
        };
        for (index, processor) in (0..).zip(processors) {
            network.add_server(index, *processor)?;
        }
        network.route_service(0..processors.len().try_into()?)?;
        Ok(network)
    }

    fn add_server(&mut self, index: u8, processor: Option<usize>) -> Result<()> {
        let (server, address) = (Namespace::create()?, Self::get_server_address(index));
        let link = format!("server{index}");
        match processor {
            None => server.connect_to("eth0", &self.clients, &link)?,
            Some(processor) => self.wires.push(server.connect_through_processor(
                "eth0",
                &self.clients,
                &link,
                processor,
            )?),
        }
        server.run_commands(&format!(
            "ip address add {SERVICE_ADDRESS} dev lo
             ip address add {address} peer {CLIENT_ADDRESS} dev eth0
             ip route add default via {CLIENT_ADDRESS}"
        ))?;
        self.clients.run_command(&format!(
            "ip address add {CLIENT_ADDRESS} peer {address} dev server{index}"
        ))?;
        self.servers.push(server);
        Ok(())
    }

    pub(super) const fn get_server_address(index: u8) -> Ipv4Addr {
        Ipv4Addr::new(198, 18, 1, index + 1)
    }

    /// Returns a process in a new mount namespace. A file system that is mounted there, and every
    /// filter that is pinned in it, ends with the namespace's last process.
    pub fn create_mount_namespace(&self) -> Result<KillOnDrop> {
        let command = ["unshare", "--mount", "sleep", "infinity"];
        let process = spawn_process(&self.clients, &command, "/dev/null".as_ref())?;
        let name_file = format!("/proc/{}/comm", process.0.id());
        wait_until("the mount namespace exists", || {
            std::fs::read(&name_file).is_ok_and(|name| name == b"sleep\n")
        })?;
        Ok(process)
    }

    /// Spreads the clients over the servers with `indexes`, as equal-cost multipath routing does.
    pub fn route_service(&self, indexes: impl Iterator<Item = u8>) -> Result<()> {
        let next_hops: Vec<_> = indexes
            .map(|index| format!("nexthop via {}", Self::get_server_address(index)))
            .collect();
        self.clients.run_commands(&format!(
            "ip route replace {SERVICE_ADDRESS} {}",
            next_hops.join(" ")
        ))?;
        Ok(())
    }
}

/// Starts `command` in `namespace`, and appends its output to `log_file`. The process is also killed
/// when the calling thread ends.
pub fn spawn_process(
    namespace: &Namespace,
    command: &[&str],
    log_file: &Path,
) -> Result<KillOnDrop> {
    let mut wrapper = Command::new("setpriv");
    let network_option = format!("--net={}", namespace.get_path());
    wrapper
        .args(["--pdeathsig", "KILL", "nsenter", &network_option])
        .args(command);
    KillOnDrop::spawn_with_log(&mut wrapper, log_file)
        .context("cannot run setpriv, from util-linux")
}

/// Returns the option with which `nsenter` enters the mount namespace of `process`.
pub fn format_mount_option(process: &KillOnDrop) -> String {
    format!("--mount=/proc/{}/ns/mnt", process.0.id())
}
