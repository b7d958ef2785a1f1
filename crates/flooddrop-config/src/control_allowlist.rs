//! The allowlist entries that keep a rule from cutting the path by which it would be withdrawn.

use std::collections::{BTreeMap, BTreeSet};

use flooddrop_core::{Family, Field, Match, Prefix, Role, ValueRange, protocol};

use crate::{HostPlan, SitePlan};

/// Returns matches for all traffic between the nodes of a site, and between any node and a replica.
///
/// Each entry fixes a destination and a peer port. Hosts are grouped by /24 (IPv6: /64), which
/// keeps the list at about seven entries per site.
pub(crate) fn build_control_allowlist(sites: &[SitePlan]) -> Vec<Match> {
    let replicas: Vec<_> = sites
        .iter()
        .flat_map(|site| &site.hosts)
        .filter(|host| host.get_role() == Role::Replica)
        .collect();
    let mut entries = BTreeSet::new();
    for replica in &replicas {
        entries.insert(restrict_to_tcp(build_entry(
            None,
            get_address(replica),
            Field::DstPort,
            replica,
        )));
    }
    for site in sites {
        let site_prefixes = cover_hosts(&site.hosts, |_| 0);
        for subnet in cover_hosts(
            &site.hosts,
            |family| if family == Family::V4 { 24 } else { 64 },
        ) {
            for replica in replicas
                .iter()
                .filter(|replica| get_address(replica).family() == subnet.family())
            {
                entries.insert(restrict_to_tcp(build_entry(
                    Some(get_address(replica)),
                    subnet,
                    Field::SrcPort,
                    replica,
                )));
            }
            let source = site_prefixes
                .iter()
                .copied()
                .find(|prefix| prefix.covers(&subnet));
            for agent in site
                .hosts
                .iter()
                .filter(|host| host.get_role() == Role::Agent)
            {
                entries.extend(
                    [Field::SrcPort, Field::DstPort]
                        .map(|field| build_entry(source, subnet, field, agent)),
                );
            }
        }
    }
    entries.into_iter().collect()
}

fn get_address(host: &HostPlan) -> Prefix {
    host.peer_address.ip().into()
}

fn build_entry(
    source: Option<Prefix>,
    destination: Prefix,
    port_field: Field,
    listener: &HostPlan,
) -> Match {
    let mut entry = Match::from_destination(destination);
    entry.src_addr = source;
    entry.set_range(
        port_field,
        Some(ValueRange::exact(listener.peer_address.port().into())),
    );
    entry
}

fn restrict_to_tcp(mut entry: Match) -> Match {
    entry.set_range(
        Field::Protocol,
        Some(ValueRange::exact(protocol::TCP.into())),
    );
    entry
}

/// Groups hosts by their first `get_group_length` bits, and returns the longest prefix that covers
/// each group.
fn cover_hosts(hosts: &[HostPlan], get_group_length: fn(Family) -> u8) -> Vec<Prefix> {
    let mut groups = BTreeMap::new();
    for address in hosts.iter().map(get_address) {
        let cover = groups
            .entry(address.truncate(get_group_length(address.family())))
            .or_insert(address);
        while !cover.covers(&address) {
            *cover = cover.truncate(cover.length() - 1);
        }
    }
    groups.into_values().collect()
}
