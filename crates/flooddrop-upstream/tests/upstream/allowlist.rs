//! No route matches an allowlisted packet.

use std::time::Duration;

use flooddrop_core::{Family, Field, Fragment, Match, PacketHeader, Revision};
use flooddrop_upstream::Refusal;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::site::{NTP_FLOOD, Site, UPLINK_BPS, draw_header, parse_match, start_exporting_site};

/// The alternatives for each field, from few values so that matches often overlap in part.
fn list_conditions(family: Family) -> [&'static [&'static str]; 11] {
    let (destinations, sources): (&[_], &[_]) = match family {
        Family::V4 => (
            &[
                "dst_addr=198.18.0.0/28",
                "dst_addr=198.18.0.1",
                "dst_addr=198.18.0.3-198.18.0.9",
            ],
            &[
                "src_addr=10.0.0.0/8",
                "src_addr=10.0.0.5",
                "src_addr=10.0.0.3-10.0.0.9",
            ],
        ),
        Family::V6 => (
            &[
                "dst_addr=2001:db8::/124",
                "dst_addr=2001:db8::1",
                "dst_addr=2001:db8::3-2001:db8::9",
            ],
            &[
                "src_addr=2001:2::/48",
                "src_addr=2001:2::5",
                "src_addr=2001:2::3-2001:2::9",
            ],
        ),
    };
    [
        destinations,
        sources,
        &[
            "protocol=udp",
            "protocol=tcp",
            "protocol=icmp",
            "protocol=icmpv6",
            "protocol=6-17",
            "protocol=60",
        ],
        &["src_port=53", "src_port=0-1023", "src_port=50-60"],
        &["dst_port=53", "dst_port=443", "dst_port=400-65535"],
        &["length=100", "length=60-500", "length=500-1500"],
        &["fragment=none", "fragment=first", "fragment=later"],
        &["tcp_flags=S", "tcp_flags=S/SA", "tcp_flags=A/A"],
        &["icmp_type=8", "icmp_type=0-3 icmp_code=0"],
        &["ttl=64", "tcp_window=0-1000", "payload_prefix=0"],
        &["connection=established", "connection=closed"],
    ]
}

/// Draws a valid match that has the condition of each index in `required`.
fn draw_match(family: Family, required: &[usize], random: &mut SmallRng) -> Match {
    loop {
        let mut text = String::new();
        for (index, conditions) in list_conditions(family).into_iter().enumerate() {
            if required.contains(&index) || random.random_ratio(1, 4) {
                text.extend([" ", conditions.choose(random).unwrap()]);
            }
        }
        if let Some(matcher) = text
            .parse::<Match>()
            .ok()
            .filter(|matcher| matcher.validate().is_ok())
        {
            return matcher;
        }
    }
}

/// Draws a packet whose fields come from `matches`, so that it is often in several of them.
fn draw_probe(matches: [&Match; 3], random: &mut SmallRng) -> PacketHeader {
    let mut mixed = Match::default();
    let mut ranges = [None; 2];
    for matcher in matches {
        for (range, other) in ranges.iter_mut().zip(matcher.get_address_ranges()) {
            *range = other.or(*range);
        }
        for (field, range) in matcher.iter_ranges() {
            mixed.set_range(field, Some(range));
        }
        mixed.tcp_flags = matcher.tcp_flags.or(mixed.tcp_flags);
        mixed.connection = matcher.connection.or(mixed.connection);
    }
    mixed.set_address_ranges(ranges);
    let mut header = draw_header(&mixed, random);
    if random.random_ratio(1, 4) {
        header.set_value(Field::Fragment, Fragment::Later as u32);
        // An IPv6 fragment can name an extension header instead of its protocol.
        header.protocol = *[header.protocol, 6, 17, 60].choose(random).unwrap();
    }
    header
}

#[test]
fn no_allowlisted_packet_matches_a_route() {
    let (mut exporting_count, mut protected_count) = (0, 0);
    for (seed, is_incremental) in (0..1500).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut random = SmallRng::seed_from_u64(seed);
        let family = *[Family::V4, Family::V6].choose(&mut random).unwrap();
        let rule = draw_match(family, &[0], &mut random);
        let flood = std::iter::repeat_with(|| draw_match(family, &[0, 2], &mut random));
        let flood = flood
            .take(50)
            .find(|flood| rule.covers(flood))
            .unwrap_or(rule.clone());
        let mut site = Site::new(1);
        site.start_flood(&flood.to_string(), &rule.to_string(), 4 * UPLINK_BPS);
        site.run_for_ms(200);
        let unsubtracted = site.list_routes();
        // A new export would have another region.
        site.floods[0].1 = 0;
        if unsubtracted.is_empty() {
            continue;
        }
        let allowlist: Vec<_> = (0..random.random_range(1..5))
            .map(|_| draw_match(family, &[], &mut random))
            .collect();
        if is_incremental {
            for entry in &allowlist {
                site.edit_allowlist(Some(entry));
            }
        } else {
            site.change_log(|view| view.allowlist.clone_from(&allowlist));
        }
        site.run_round();
        let routes = site.list_routes();
        assert!(routes.len() <= 100 && routes.keys().all(|route| route.encode_nlri().is_ok()));
        exporting_count += usize::from(!routes.is_empty());
        for _ in 0..300 {
            let other = draw_match(family, &[0], &mut random);
            let header = draw_probe(
                [&other, &flood, allowlist.choose(&mut random).unwrap()],
                &mut random,
            );
            let entry = allowlist.iter().find(|entry| entry.allows(&header));
            let route = routes.keys().find(|route| route.matches(&header));
            if let Some((entry, route)) = entry.zip(route) {
                panic!("seed {seed}: the route {route} matches {header:?}, which {entry} allows");
            }
            let was_matched = unsubtracted.keys().any(|route| route.matches(&header));
            assert!(
                was_matched || route.is_none(),
                "seed {seed}: {route:?} is wider than {rule}"
            );
            protected_count += usize::from(was_matched && entry.is_some() && !routes.is_empty());
        }
    }
    assert!(
        exporting_count > 1400 && protected_count > 20_000,
        "{exporting_count}, {protected_count}"
    );
}

#[test]
fn each_entry_is_cut_out_where_that_takes_the_fewest_routes() {
    for (entry, expected_count) in [
        ("src_addr=192.0.2.0/24 protocol=tcp", 1),
        ("src_addr=192.0.2.0/24 protocol=udp dst_port=161", 1),
        ("src_addr=192.0.2.0/24 length=76", 1),
        ("src_addr=192.0.2.0/24", 24),
        ("protocol=udp src_port=123 ttl=255", 0),
    ] {
        let mut site = start_exporting_site(3);
        site.change_log(|view| view.allowlist.push(parse_match(entry)));
        site.run_round();
        assert_eq!(site.list_routes().len(), expected_count, "{entry}");
        assert_eq!(
            site.measure_matched_share(NTP_FLOOD) > 0.99,
            expected_count > 0,
            "{entry}"
        );
        assert_eq!(
            site.build_report().refusals.is_empty(),
            expected_count > 0,
            "{entry}"
        );
        site.assert_stable_routes(15_000);
    }
}

#[test]
fn many_sources_leave_the_largest_prefixes_and_too_many_leave_none() {
    let mut site = start_exporting_site(3);
    let add_sources = |site: &mut Site, count: u32| {
        let sources = (0..count)
            .map(|index| format!("src_addr={}", std::net::Ipv4Addr::from(index * 0x0004_0301)));
        let entries: Vec<_> = sources.map(|text| parse_match(&text)).collect();
        site.change_log(|view| view.allowlist.clone_from(&entries));
        site.run_round();
    };
    add_sources(&mut site, 500);
    assert_eq!(site.list_routes().len(), 100);
    assert!(site.measure_matched_share(NTP_FLOOD) > 0.95);
    add_sources(&mut site, 1100);
    assert!(site.list_routes().is_empty());
    assert_eq!(
        site.build_report().refusals[0].1,
        Refusal::TooManyExclusions
    );
}

#[test]
fn entry_is_confirmed_only_after_every_speakers_routes_have_changed() {
    for is_paused in [false, true] {
        let mut site = start_exporting_site(6);
        site.run_round();
        let [speaker, other] = [true, false].map(|expected| {
            (site
                .servers
                .iter()
                .position(|server| server.announced.is_some() == expected))
            .unwrap()
        });
        (
            site.servers[speaker].is_blocked,
            site.servers[speaker].is_paused,
        ) = (true, is_paused);
        site.change_log(|view| view.allowlist.push(parse_match("src_addr=192.0.2.0/24")));
        let get_state = |site: &Site| {
            let exporter = &site.servers[other].exporter;
            (
                exporter.get_confirmed_revision(Revision(2)),
                exporter.is_awaiting_routers(Revision(2)),
            )
        };
        assert_eq!(get_state(&site), (Revision(1), true));
        site.run_for_ms(8000);
        assert_eq!(get_state(&site), (Revision(1), true));
        site.servers[speaker].is_blocked = false;
        // The router's hold time ends a paused speaker's routes.
        site.run_for_ms(if is_paused { 1100 } else { 100 });
        assert_eq!(get_state(&site), (Revision(2), false));
    }
}

#[test]
fn speaker_that_lacks_an_entry_stops_and_does_not_resume_without_it() {
    for is_paused in [false, true] {
        let mut site = start_exporting_site(6);
        let index = (site
            .servers
            .iter()
            .position(|server| server.announced.is_some()))
        .unwrap();
        site.servers[index].is_paused = true;
        site.change_log(|view| view.allowlist.push(parse_match("src_addr=192.0.2.0/24")));
        site.servers[index].is_paused = is_paused;
        site.run_for_ms(1200);
        if is_paused {
            site.run_for_ms(9000);
            (site.servers[index].is_paused, site.servers[index].announced) = (false, None);
        }
        assert_eq!(site.list_routes().len(), 24);
        site.assert_stable_routes(5000);
        site.servers[index].view.revision += 1;
        site.change_log(|view| view.allowlist = vec![parse_match("src_addr=192.0.2.0/24")]);
        site.assert_stable_routes(1000);
        assert!(site.servers[index].announced.is_some());
    }
}

#[test]
fn only_a_majority_of_the_site_announces_without_the_log() {
    for (server_count, has_log, expected_count) in
        [(1, false, 0), (3, false, 0), (4, false, 1), (1, true, 1)]
    {
        let mut site = start_exporting_site(6);
        // The servers that remain begin with one that is no speaker.
        site.servers
            .sort_by_key(|server| server.announced.is_some());
        site.servers.truncate(server_count);
        for server in site.servers.iter_mut().filter(|_| !has_log) {
            server.view.log_silence = Duration::from_millis(1500);
        }
        site.run_for_ms(1200);
        assert_eq!(
            site.list_routes().len(),
            expected_count,
            "{server_count} servers"
        );
        site.assert_stable_routes(15_000);
    }
}

#[test]
fn additions_read_no_other_entry_and_removals_read_them_every_3_s() {
    let mut site = start_exporting_site(1);
    let other = parse_match("dst_addr=198.19.0.1");
    site.change_log(|view| view.allowlist = vec![other.clone(); 1000]);
    let entry = parse_match("src_addr=192.0.2.0/24");
    site.edit_allowlist(Some(&entry));
    site.run_round();
    assert_eq!(
        (
            site.list_routes().len(),
            site.servers[0].view.read_count.get()
        ),
        (24, 1000)
    );
    for _ in 0..20 {
        site.edit_allowlist(None);
        site.edit_allowlist(Some(&entry));
        site.run_round();
        assert_eq!(site.list_routes().len(), 24);
    }
    site.edit_allowlist(None);
    site.run_for_ms(2100);
    assert_eq!(
        (
            site.list_routes().len(),
            site.servers[0].view.read_count.get()
        ),
        (1, 3000)
    );
}

#[test]
fn refusal_ends_the_pass_over_the_allowlist() {
    let mut site = start_exporting_site(1);
    site.change_log(|view| view.allowlist = vec![parse_match("dst_addr=198.18.0.1"); 1000]);
    assert_eq!(site.servers[0].view.read_count.get(), 1);
}
