//! `upstream list` and the routes of a fleet whose router is a BGP listener on loopback.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use flooddrop_testbed::LocalFleet;
use serde_json::json;

use crate::exporters::run_during_flood;
use crate::{Fleet, get_binary, wait_until};

/// The NLRIs of each established session, by the speaker's address.
type Tables = Arc<Mutex<BTreeMap<IpAddr, BTreeSet<Vec<u8>>>>>;

/// Applies an UPDATE that has FlowSpec routes, or one IPv4 prefix.
fn apply_update(mut body: &[u8], table: &mut BTreeSet<Vec<u8>>) {
    let [withdrawn_prefix, mut attributes] = [(); 2].map(|()| {
        let length = u16::from_be_bytes([body[0], body[1]]);
        &body.split_off(..2 + usize::from(length)).unwrap()[2..]
    });
    table.remove(withdrawn_prefix);
    table.extend((!body.is_empty()).then(|| body.to_vec()));
    while let [flags, kind, rest @ ..] = attributes {
        let (length, rest) = rest.split_at(if flags & 0x10 == 0 { 1 } else { 2 });
        let value;
        (value, attributes) = rest.split_at(
            length
                .iter()
                .fold(0, |sum, byte| sum << 8 | usize::from(*byte)),
        );
        let mut nlris = match kind {
            14 => &value[5..],
            15 => &value[3..],
            _ => continue,
        };
        while let [length, rest @ ..] = nlris {
            let nlri;
            (nlri, nlris) = rest.split_at((*length).into());
            table.remove(nlri);
            table.extend((*kind == 14).then(|| nlri.to_vec()));
        }
    }
}

/// Answers the speaker's OPEN and each KEEPALIVE with a copy, and records its UPDATEs.
fn serve_session(mut stream: TcpStream, address: IpAddr, tables: &Tables) -> io::Result<()> {
    loop {
        let mut message = vec![0; 19];
        stream.read_exact(&mut message)?;
        message.resize(u16::from_be_bytes([message[16], message[17]]).into(), 0);
        stream.read_exact(&mut message[19..])?;
        match message[18] {
            1 => {
                // The router needs a BGP identifier of its own.
                message[24..28].copy_from_slice(&[10, 0, 0, 254]);
                tables.lock().unwrap().insert(address, BTreeSet::new());
                stream.write_all(&message)?;
            }
            2 => apply_update(
                &message[19..],
                tables.lock().unwrap().entry(address).or_default(),
            ),
            4 => stream.write_all(&message)?,
            _ => return Ok(()),
        }
    }
}

/// Starts a site of four servers with an uplink of 1 Gbit/s.
fn start_site() -> (Fleet, Tables) {
    let (listener, tables) = (TcpListener::bind("127.0.0.1:0").unwrap(), Tables::default());
    let options = format!(
        "--sites 1 --servers-per-site 4 --log-replicas 1 --uplink-bps 1G --bgp-peer {} --bgp-asn 65000",
        listener.local_addr().unwrap()
    );
    let shared_tables = Arc::clone(&tables);
    std::thread::spawn(move || {
        while let Ok((stream, address)) = listener.accept() {
            let tables = Arc::clone(&shared_tables);
            std::thread::spawn(move || {
                drop(serve_session(stream, address.ip(), &tables));
                tables.lock().unwrap().remove(&address.ip());
            });
        }
    });
    (
        Fleet(LocalFleet::start(get_binary(), &options).unwrap()),
        tables,
    )
}

#[track_caller]
fn wait_for_routes(tables: &Tables, expected_count: usize) {
    wait_until(
        &format!("three speakers announce the same {expected_count} routes"),
        || {
            let tables: Vec<_> = tables.lock().unwrap().values().cloned().collect();
            tables.len() == 3
                && tables
                    .iter()
                    .all(|table| table.len() == expected_count && *table == tables[0])
        },
    );
}

#[test]
fn rule_with_a_set_gets_no_route_for_its_header_conditions() {
    let (fleet, tables) = start_site();
    fleet.write_file("bots.txt", "11.0.0.0-99.255.255.255");
    fleet.get_text("set import bots bots.txt");
    let terms = "dst_addr=198.18.0.1 protocol=udp src_port=123";
    let id = fleet.get_json(&format!("rule add {terms} src_addr=@bots"))["id"].take();
    run_during_flood(&fleet, 1, |fleet| {
        wait_until("the link is full", || {
            fleet.get_text("status").contains("uplink_full")
        });
        // An export takes under a second.
        std::thread::sleep(std::time::Duration::from_secs(3));
        fleet.assert_output("upstream list", "No routes.");
        let command = format!("rule update {} {terms}", id.as_str().unwrap());
        fleet.get_text(&command);
        wait_for_routes(&tables, 1);
        fleet.get_text(&format!("{command} payload=8:c0ffee"));
        wait_for_routes(&tables, 0);
    });
}

#[test]
fn routes_follow_the_allowlist_overrides_the_mode_and_a_withdrawal() {
    let (fleet, tables) = start_site();
    wait_for_routes(&tables, 0);
    fleet.assert_output("upstream list", "No routes.");
    run_during_flood(&fleet, 1, |fleet| {
        wait_for_routes(&tables, 1);
        wait_until("the link is full", || {
            fleet.get_text("status").contains("uplink_full")
        });
        fleet.assert_output("upstream list --site site0", "limit to 20.0Mbit/s");
        let route = fleet.get_json("upstream list")["routes"][0].take();
        assert_eq!(
            [&route["match"]["dst_addr"], &route["match"]["src_port"]],
            [&json!("198.18.0.1"), &json!("123")]
        );
        let metrics =
            String::from_utf8(fleet.0.send_request(0, "GET /metrics", "").unwrap()).unwrap();
        assert!(
            metrics.contains("flooddrop_upstream_routes 1\n"),
            "{metrics}"
        );

        fleet.get_text("allow add 11.0.0.0/8");
        // The reply waits for the routers, so no speaker still has the wider route.
        let sessions = fleet.get_json("upstream list")["sessions"].take();
        assert!(
            sessions
                .as_array()
                .unwrap()
                .iter()
                .all(|session| session["route_count"] != 1),
            "{sessions}"
        );
        let route_count = fleet.get_json("upstream list")["routes"]
            .as_array()
            .unwrap()
            .len();
        wait_for_routes(&tables, route_count);

        for (disable, enable) in [
            (
                "override set all --server site0-server3",
                "override clear all --server site0-server3",
            ),
            ("policy set mode=observe", "policy set mode=enforce"),
        ] {
            fleet.get_text(disable);
            wait_for_routes(&tables, 0);
            fleet.get_text(enable);
            wait_for_routes(&tables, route_count);
        }
        let id = fleet.get_json("upstream list")["routes"][0]["rule_id"].take();
        fleet.get_text(&format!("rule withdraw {}", id.as_str().unwrap()));
        wait_for_routes(&tables, 0);
    });
}

#[test]
fn an_entry_that_a_router_cannot_tell_from_the_flood_leaves_no_route_and_an_alert() {
    let (fleet, tables) = start_site();
    fleet.get_text("allow add dst_addr=198.18.0.1 ttl=255");
    run_during_flood(&fleet, 1, |fleet| {
        wait_until("the alert is raised", || {
            fleet.get_text("status").contains("route_refused")
        });
        fleet.assert_output(
            "upstream list",
            "cannot tell the flood from `dst_addr=198.18.0.1 ttl=255`",
        );
        wait_for_routes(&tables, 0);
    });
}

#[test]
fn a_site_without_settings_says_so() {
    let fleet = Fleet::start();
    fleet.assert_output("upstream list --site site1", "Site site1 has no uplink_bps");
    fleet.assert_error("upstream list --site nowhere", "nowhere");
}

#[test]
fn a_blackhole_ends_with_an_allowlist_entry_and_by_its_ttl_without_the_log() {
    let (fleet, tables) = start_site();
    fleet.get_text("blackhole add 198.18.0.9 --ttl 1h");
    wait_for_routes(&tables, 1);
    assert!(
        (tables.lock().unwrap().values()).all(|table| table.contains(&[32, 198, 18, 0, 9][..]))
    );
    fleet.get_text("allow add dst_addr=198.18.0.9 protocol=tcp");
    wait_for_routes(&tables, 0);

    fleet.get_text("blackhole add 198.18.0.10 --ttl 1h");
    wait_for_routes(&tables, 1);
    fleet.get_text("blackhole add 198.18.0.10 --ttl 3s");
    wait_until("every server has the new TTL", || {
        (0..4).all(|server| {
            let reply: serde_json::Value = fleet
                .0
                .fetch_json(server, "GET /v1/blackholes", "")
                .unwrap();
            let get_time = |key: &str| reply["blackholes"][0][key].as_u64().unwrap_or(0);
            get_time("expires_at_unix_ms") - get_time("created_at_unix_ms") <= 3000
        })
    });
    let replica =
        rustix::process::Pid::from_raw(fleet.0.get_pid(4).unwrap().cast_signed()).unwrap();
    rustix::process::kill_process(replica, rustix::process::Signal::KILL).unwrap();
    wait_for_routes(&tables, 0);
}
