//! Tests of the crate's public API.

mod errors;
mod fuzz;
mod generator;
#[path = "../../../flooddrop-ingest/tests/ingest/mutation.rs"]
mod mutation;
mod reaction;
mod replay;
mod schedule;

use std::path::Path;

use flooddrop_core::PacketHeader;
use flooddrop_traffic::{Flow, FlowError, FlowGenerator, ScenarioContext, parse_flows};

/// Parses `text` for a fleet of 3 sites of 4 servers that runs for 60 s.
fn parse_scenario(path: &Path, text: &str) -> Result<Vec<Flow>, FlowError> {
    parse_flows(&ScenarioContext {
        path,
        text,
        seed: 1,
        duration_s: 60.0,
        site_count: 3,
        servers_per_site: 4,
    })
}

/// Returns a flow table whose `keys` start at line 4.
fn format_flow(name: &str, keys: &str, fields: &str) -> String {
    format!("[[flow]]\nname = '{name}'\nkind = 'flood'\n{keys}\n[flow.fields]\n{fields}\n")
}

fn build_flow(name: &str, keys: &str, fields: &str) -> Flow {
    parse_scenario("test.toml".as_ref(), &format_flow(name, keys, fields))
        .unwrap()
        .remove(0)
}

fn draw_headers(fields: &str, count: usize) -> Vec<PacketHeader> {
    FlowGenerator::new(&build_flow("test", "pps = 1", fields), 0)
        .take(count)
        .collect()
}

/// Returns `count` headers of each family, with every kind of protocol and fragment.
fn draw_varied_headers(count: usize) -> Vec<PacketHeader> {
    let fields = "protocol = ['tcp', 'udp', 'icmp', 'icmpv6', 'gre', 'esp', 253]
        fragment = ['none', 'first', 'later']
        tcp_flags = ['', 'S', 'FSRPAUEC']
        icmp_type = '0-255'
        icmp_code = '0-255'
        length = '72-65535'";
    ["198.18.0.0/15", "2001:db8::/32"]
        .iter()
        .flat_map(|prefix| draw_headers(&format!("dst_addr = '{prefix}'\n{fields}"), count))
        .collect()
}
