//! The allowlist entries that keep a rule from cutting the path by which it would be withdrawn.
//!
//! `journal/control-allowlist.md` compares the alternatives.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use flooddrop_core::{AddressRange, Endpoint, Family, Field, Match, Role, ValueRange, protocol};

use crate::{DirectorySite, FleetDirectory};

/// A quarter of the log's limit on allowlist entries.
const MAX_ENTRY_COUNT: usize = 50_000;
/// Enough for a site with a few subnets. Each range takes about 130 entries in a fleet with hubs.
const MAX_CHANGING_SITE_RANGES: usize = 8;
/// A TCP client's port is never below this, so a reply's entry covers no well-known service.
const MIN_CLIENT_PORT: u32 = 1024;

/// Returns matches for the control traffic that no router forwards onto a link.
#[expect(clippy::missing_panics_doc, reason = "the matches are constants")]
pub fn build_link_local_allowlist() -> Vec<Match> {
    [
        // Neighbor discovery may use global addresses, but must have this hop limit (RFC 4861).
        "dst_addr=::/0 protocol=icmpv6 icmp_type=133-137 ttl=255",
        // DHCPv6, multicast listener discovery, VRRP and routing protocols.
        "dst_addr=fe80::/64 src_addr=fe80::/64",
        "dst_addr=ff02::/16",
        "dst_addr=169.254.0.0/16 src_addr=169.254.0.0/16",
        "dst_addr=224.0.0.0/24",
    ]
    .map(|text| text.parse().expect("a constant match is valid"))
    .into()
}

/// Matches for link-local control traffic, for the traffic between the agents of each site, and for
/// connections from any node to a replica or an aggregator candidate. If their entries fit, it
/// also covers connections to hubs, and QUIC from agents to replicas and hubs.
pub struct ControlAllowlist {
    /// The matches. Each one for the fleet's traffic fixes both addresses, the protocol and a port.
    /// Between hosts of different address families, it fixes only the listener's address.
    pub entries: Vec<Match>,
    /// How many consecutive foreign addresses a range may include between two hosts of one site.
    /// It is 0 unless exact ranges would need over 50,000 entries.
    pub max_address_gap: u128,
}

impl ControlAllowlist {
    /// Builds the narrowest allowlist for `directory` that fits the limit on entries.
    pub fn new(directory: &FleetDirectory) -> Self {
        Self::with_changing_sites(directory, |_| false)
    }

    /// Like [`Self::new`], but covers each site that `is_changing` with at most 8 ranges. Its entries
    /// are the square of its ranges, and a host that joins inside a range changes none.
    pub fn with_changing_sites(
        directory: &FleetDirectory,
        is_changing: impl Fn(&DirectorySite) -> bool,
    ) -> Self {
        let sites = directory.sites.iter();
        let min_gaps = sites.map(|site| {
            if is_changing(site) {
                find_min_gap(site)
            } else {
                0
            }
        });
        let sites: Vec<_> = directory.sites.iter().zip(min_gaps).collect();
        let replicas: Vec<_> = directory.iter_endpoints(Role::Replica).collect();
        let mut servers = [directory.list_aggregator_candidates(), replicas.clone()].concat();
        let fleet_listeners = group_listeners(&servers, 0);
        let hub_sites = directory.rank_hub_sites(FleetDirectory::HUB_COUNT);
        let hubs = hub_sites[..hub_sites.len().min(FleetDirectory::HUB_COUNT)].concat();
        servers.extend(&hubs);
        let listeners_with_hubs = group_listeners(&servers, 0);
        let mut max_address_gap = 0;
        loop {
            let entry_limit = match max_address_gap {
                u128::MAX => usize::MAX,
                _ => MAX_ENTRY_COUNT,
            };
            let build = |listeners: &[Listeners], entry_limit| {
                build_entries(&sites, listeners, max_address_gap, entry_limit)
            };
            let entries = build(&fleet_listeners, entry_limit);
            if let Some(entries) = entries {
                // A site that is cut off from its hubs streams from a replica, and one without
                // QUIC uses TCP, so neither is worth a wider gap.
                let build_quic = |servers: &[Endpoint], used_count: usize| {
                    let entry_limit = MAX_ENTRY_COUNT.saturating_sub(used_count);
                    build_quic_entries(&sites, servers, max_address_gap, entry_limit)
                };
                let to_replicas = build_quic(&replicas, entries.len());
                let entry_limit = MAX_ENTRY_COUNT - to_replicas.len();
                let mut entries = build(&listeners_with_hubs, entry_limit).unwrap_or(entries);
                entries.extend(to_replicas);
                entries.extend(build_quic(&hubs, entries.len()));
                return Self {
                    entries: entries.into_iter().collect(),
                    max_address_gap,
                };
            }
            // After a few small steps, squaring reaches the gaps of IPv6 quickly.
            let factor = (max_address_gap / 64).max(2);
            max_address_gap = max_address_gap.saturating_mul(factor).saturating_add(1);
        }
    }
}

/// A site, and how many foreign addresses its ranges may skip even if exact ones would fit.
type SiteWithGap<'a> = (&'a DirectorySite, u128);

/// Returns the least `max_gap` that covers `site` with [`MAX_CHANGING_SITE_RANGES`] ranges. As a power
/// of two less one, it seldom changes with one host.
fn find_min_gap(site: &DirectorySite) -> u128 {
    let addresses = site.hosts.iter().map(|host| host.address.ip());
    let mut gaps = (0..u128::BITS).map(|exponent| (1 << exponent) - 1);
    gaps.find(|gap| merge_addresses(addresses.clone(), *gap).len() <= MAX_CHANGING_SITE_RANGES)
        .unwrap_or(u128::MAX)
}

/// The addresses of hosts that listen on the same peer port, and that port.
type Listeners = (AddressRange, u16);

/// Returns `None` if there would be more than `entry_limit` entries.
fn build_entries(
    sites: &[SiteWithGap],
    fleet_listeners: &[Listeners],
    max_gap: u128,
    entry_limit: usize,
) -> Option<BTreeSet<Match>> {
    let mut entries = BTreeSet::from_iter(build_link_local_allowlist());
    for &(site, min_gap) in sites {
        let max_gap = max_gap.max(min_gap);
        let agents: Vec<_> = site.iter_endpoints(Role::Agent).collect();
        let site_listeners = group_listeners(&agents, max_gap);
        for &(clients, _) in &site_listeners {
            entries.extend(iter_entries(clients, &site_listeners, true));
        }
        for clients in merge_addresses(site.hosts.iter().map(|host| host.address.ip()), max_gap) {
            entries.extend(iter_entries(clients, fleet_listeners, false));
        }
        if entries.len() > entry_limit {
            return None;
        }
    }
    Some(entries)
}

/// Returns matches for both directions of QUIC between the peer ports of every agent and of
/// `servers`, or none if there would be more than `entry_limit`.
fn build_quic_entries(
    sites: &[SiteWithGap],
    servers: &[Endpoint],
    max_gap: u128,
    entry_limit: usize,
) -> Vec<Match> {
    let (servers, mut entries) = (group_listeners(servers, 0), Vec::new());
    let get_family = |(range, _): &Listeners| range.to_covering_prefix().family();
    let build_datagram = |(destination, dst_port): Listeners, (source, src_port): Listeners| {
        let addresses = [Some(destination), Some(source)];
        let mut entry = build_entry(addresses, protocol::UDP, Field::DstPort, dst_port);
        entry.set_range(Field::SrcPort, Some(ValueRange::exact(src_port.into())));
        entry
    };
    for &(site, min_gap) in sites {
        let max_gap = max_gap.max(min_gap);
        let agents: Vec<_> = site.iter_endpoints(Role::Agent).collect();
        for client in group_listeners(&agents, max_gap) {
            // An agent's UDP socket reaches only its own family.
            for &server in (servers.iter()).filter(|it| get_family(it) == get_family(&client)) {
                entries.extend([
                    build_datagram(server, client),
                    build_datagram(client, server),
                ]);
            }
        }
        if entries.len() > entry_limit {
            return Vec::new();
        }
    }
    entries
}

/// Returns matches for both directions of TCP connections from `clients` to `listeners`, and for
/// the datagrams that `clients` send to them if `includes_udp` is set.
fn iter_entries(
    clients: AddressRange,
    listeners: &[Listeners],
    includes_udp: bool,
) -> impl Iterator<Item = Match> {
    listeners.iter().flat_map(move |&(servers, port)| {
        // A client reaches the other family from an address that the directory does not have.
        let family = servers.to_covering_prefix().family();
        let clients = (clients.to_covering_prefix().family() == family).then_some(clients);
        let servers = Some(servers);
        let request = build_entry([servers, clients], protocol::TCP, Field::DstPort, port);
        let mut reply = build_entry([clients, servers], protocol::TCP, Field::SrcPort, port);
        let client_ports = ValueRange::new(MIN_CLIENT_PORT, u16::MAX.into());
        reply.set_range(Field::DstPort, Some(client_ports));
        let datagram = includes_udp
            .then(|| build_entry([servers, clients], protocol::UDP, Field::DstPort, port));
        [request, reply].into_iter().chain(datagram)
    })
}

fn build_entry(
    destination_and_source: [Option<AddressRange>; 2],
    protocol: u8,
    port_field: Field,
    port: u16,
) -> Match {
    let mut entry = Match::default();
    entry.set_address_ranges(destination_and_source);
    entry.set_range(Field::Protocol, Some(ValueRange::exact(protocol.into())));
    entry.set_range(port_field, Some(ValueRange::exact(port.into())));
    entry
}

fn group_listeners(endpoints: &[Endpoint], max_gap: u128) -> Vec<Listeners> {
    let mut addresses_by_port = BTreeMap::<u16, Vec<IpAddr>>::new();
    for Endpoint { address, .. } in endpoints {
        let addresses = addresses_by_port.entry(address.port()).or_default();
        addresses.push(address.ip());
    }
    addresses_by_port
        .into_iter()
        .flat_map(|(port, ips)| {
            merge_addresses(ips, max_gap)
                .into_iter()
                .map(move |range| (range, port))
        })
        .collect()
}

/// Covers `addresses` with ranges, each of which skips at most `max_gap` addresses at a time.
fn merge_addresses(
    addresses: impl IntoIterator<Item = IpAddr>,
    max_gap: u128,
) -> Vec<AddressRange> {
    let addresses = BTreeSet::from_iter(addresses).into_iter();
    let addresses: Vec<_> = addresses.map(Family::split_address).collect();
    addresses
        .chunk_by(|(family, bits), (next_family, next_bits)| {
            family == next_family
                && ((next_bits - bits) >> (128 - family.bit_count())) - 1 <= max_gap
        })
        .filter_map(|run| AddressRange::new(run[0].0, run[0].1, run.last()?.1))
        .collect()
}
