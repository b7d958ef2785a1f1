//! What the control allowlist covers, and what it must not.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use flooddrop_config::{ControlAllowlist, DirectoryHost, DirectorySite, FleetDirectory};
use flooddrop_core::{Endpoint, Match, PacketHeader, Role, ServerId, SiteId};

/// The first host of each of the first five sites is a replica.
fn build_directory(
    site_count: u16,
    site_size: u16,
    get_address: fn(u16, u16) -> IpAddr,
) -> FleetDirectory {
    let build_host = |site: u16, index: u16| {
        let is_replica = site < 5 && index == 0;
        let (role, port) = if is_replica {
            (Role::Replica, 7410)
        } else {
            (Role::Agent, 7400)
        };
        DirectoryHost {
            name: format!("host-{site}-{index}"),
            role,
            server: ServerId((site * site_size + index).into()),
            address: (get_address(site, index), port).into(),
        }
    };
    let mut directory = FleetDirectory::default();
    directory.sites.extend((0..site_count).map(|site| {
        DirectorySite {
            id: SiteId(site),
            name: format!("site-{site}"),
            labels: Vec::new(),
            hosts: (0..site_size)
                .map(|index| build_host(site, index))
                .collect(),
        }
    }));
    directory
}

fn build_ipv4(site: u16, offset: u16) -> IpAddr {
    Ipv4Addr::from(10 << 24 | u32::from(site) << 12 | u32::from(offset + 1)).into()
}

fn is_allowed(allowlist: &ControlAllowlist, fields: &str) -> bool {
    let header = PacketHeader::try_from(&fields.parse::<Match>().unwrap()).unwrap();
    allowlist.entries.iter().any(|entry| entry.matches(&header))
}

/// Returns whether a TCP request, its reply and a datagram are allowed.
fn check_paths(allowlist: &ControlAllowlist, client: IpAddr, server: Endpoint) -> [bool; 3] {
    let (server, port) = (server.address.ip(), server.address.port());
    [
        format!("protocol=tcp src_addr={client} dst_addr={server} src_port=40000 dst_port={port}"),
        format!("protocol=tcp src_addr={server} dst_addr={client} src_port={port} dst_port=40000"),
        format!("protocol=udp src_addr={client} dst_addr={server} src_port=7400 dst_port={port}"),
    ]
    .map(|fields| is_allowed(allowlist, &fields))
}

#[test]
fn exactly_the_control_connections_are_allowed() {
    let layouts: [fn(u16, u16) -> IpAddr; 2] = [
        |site, index| build_ipv4(site, index * index),
        |site, index| Ipv6Addr::new(0x2001, 0xdb8, site, index / 2, 0, 0, 0, index).into(),
    ];
    for get_address in layouts {
        let directory = build_directory(7, 5, get_address);
        let allowlist = ControlAllowlist::new(&directory);
        let aggregators = directory.list_aggregator_candidates();
        assert_eq!(aggregators.len(), 15);
        let iter_nodes = || {
            directory
                .iter_hosts()
                .map(|(site, host)| site.get_endpoint(host))
        };
        for server in iter_nodes() {
            let outsider = get_address(server.identity.site.0, 5);
            assert_eq!(check_paths(&allowlist, outsider, server), [false; 3]);
            for client in iter_nodes() {
                let are_site_peers = client.identity.site == server.identity.site
                    && [client.identity.role, server.identity.role] == [Role::Agent; 2];
                let is_control = are_site_peers
                    || server.identity.role == Role::Replica
                    || aggregators.contains(&server);
                let is_quic =
                    client.identity.role == Role::Agent && server.identity.role == Role::Replica;
                let paths = check_paths(&allowlist, client.address.ip(), server);
                assert_eq!(
                    paths,
                    [is_control, is_control, are_site_peers || is_quic],
                    "{client:?} {server:?}"
                );
                for dst_port in [7400, 7401] {
                    let reply = format!(
                        "protocol=udp src_addr={} src_port={} dst_addr={} dst_port={dst_port}",
                        server.address.ip(),
                        server.address.port(),
                        client.address.ip()
                    );
                    let expected = dst_port == 7400 && (are_site_peers || is_quic);
                    assert_eq!(is_allowed(&allowlist, &reply), expected, "{reply}");
                }
                let to_service = format!(
                    "protocol=tcp src_addr={} src_port={} dst_addr={} dst_port=443",
                    server.address.ip(),
                    server.address.port(),
                    client.address.ip()
                );
                assert!(!is_allowed(&allowlist, &to_service));
            }
        }
    }
}

#[test]
fn neighbor_discovery_is_allowed_unless_a_router_forwarded_it() {
    let allowlist = ControlAllowlist::new(&FleetDirectory::default());
    assert!(
        allowlist
            .entries
            .iter()
            .all(|entry| entry.validate().is_ok())
    );
    for (fields, expected) in [
        (
            "src_addr=fe80::1 dst_addr=ff02::1:ff00:7 icmp_type=135 ttl=255",
            true,
        ),
        (
            "src_addr=fe80::1 dst_addr=2001:db8::7 icmp_type=136 ttl=255",
            true,
        ),
        (
            "src_addr=fe80::1 dst_addr=2001:db8::7 icmp_type=136 ttl=254",
            false,
        ),
        (
            "src_addr=fe80::1 dst_addr=2001:db8::7 icmp_type=128 ttl=255",
            false,
        ),
    ] {
        assert_eq!(
            is_allowed(&allowlist, &format!("protocol=icmpv6 {fields}")),
            expected,
            "{fields}"
        );
    }
}

#[test]
fn the_allowlist_of_18_000_hosts_fits_in_the_log() {
    let layouts: [fn(u16, u16) -> IpAddr; 3] = [
        build_ipv4,
        |site, index| build_ipv4(site, index % 3 * 256 + index / 3),
        |site, index| build_ipv4(site, index * 4),
    ];
    for (get_address, expected_gap) in layouts.into_iter().zip([0, 0, 3]) {
        let directory = build_directory(300, 60, get_address);
        let allowlist = ControlAllowlist::new(&directory);
        println!("{} entries", allowlist.entries.len());
        assert!(allowlist.entries.len() <= 50_000);
        assert_eq!(allowlist.max_address_gap, expected_gap);
        for server in directory
            .iter_endpoints(Role::Replica)
            .chain(directory.list_aggregator_candidates())
        {
            assert_eq!(
                check_paths(&allowlist, get_address(299, 59), server)[..2],
                [true; 2]
            );
            assert_eq!(
                check_paths(&allowlist, get_address(299, 60), server),
                [false; 3]
            );
        }
    }
}

#[test]
fn only_a_large_fleet_has_hubs_and_every_site_may_reach_them() {
    let hub_count = FleetDirectory::HUB_COUNT;
    assert!(
        build_directory(32, 6, build_ipv4)
            .rank_hub_sites(hub_count)
            .is_empty()
    );
    let directory = build_directory(300, 60, build_ipv4);
    let (hub_sites, allowlist) = (
        directory.rank_hub_sites(hub_count),
        ControlAllowlist::new(&directory),
    );
    assert_eq!(hub_sites.len(), 2 * hub_count);
    for server in hub_sites[..hub_count].iter().flatten() {
        assert_eq!(
            check_paths(&allowlist, build_ipv4(299, 59), *server)[..2],
            [true; 2]
        );
    }
}

#[test]
fn agents_reach_replicas_and_hubs_over_quic_if_those_entries_fit() {
    for (site_count, includes_hubs) in [(40, true), (300, false)] {
        let directory = build_directory(site_count, 60, build_ipv4);
        let allowlist = ControlAllowlist::new(&directory);
        let mut servers: Vec<_> = directory.iter_endpoints(Role::Replica).collect();
        if includes_hubs {
            servers.extend(&directory.rank_hub_sites(FleetDirectory::HUB_COUNT)[0]);
        }
        for server in servers {
            let client = build_ipv4(site_count - 1, 59);
            assert_eq!(check_paths(&allowlist, client, server), [true; 3]);
        }
    }
}

#[test]
fn host_of_another_family_reaches_the_replica() {
    let directory = build_directory(2, 2, |site, index| match site {
        0 => Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, index + 1).into(),
        _ => build_ipv4(site, index),
    });
    let allowlist = ControlAllowlist::new(&directory);
    for (replica, client) in directory
        .iter_endpoints(Role::Replica)
        .zip(["2001:db8:1::9", "192.0.2.9"])
    {
        assert_eq!(
            check_paths(&allowlist, client.parse().unwrap(), replica),
            [true, true, false]
        );
    }
}

#[test]
fn a_changing_site_with_scattered_hosts_takes_few_entries_and_widens_no_other() {
    let directory = build_directory(7, 200, |site, index| match site {
        6 => build_ipv4(site, index * 37 % 200 * 19),
        _ => build_ipv4(site, index + index / 100),
    });
    let allowlist = ControlAllowlist::with_changing_sites(&directory, |site| site.id == SiteId(6));
    assert_eq!(allowlist.max_address_gap, 0);
    assert!(
        allowlist.entries.len() < 2000,
        "{}",
        allowlist.entries.len()
    );
    let agents: Vec<_> = directory.sites[6].iter_endpoints(Role::Agent).collect();
    for pair in agents.windows(2) {
        assert_eq!(
            check_paths(&allowlist, pair[0].address.ip(), pair[1]),
            [true; 3]
        );
    }
    let other_agent = directory.sites[5]
        .iter_endpoints(Role::Agent)
        .next()
        .unwrap();
    assert!(!check_paths(&allowlist, build_ipv4(5, 100), other_agent)[2]);
}
