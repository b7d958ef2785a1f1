//! Each route as one line: as a daemon shows it, and as it should show it.

use std::collections::BTreeSet;
use std::fmt::Write;

use flooddrop_bgp::{FlowSpecAction, FlowSpecMatch, Route};
use flooddrop_core::{Family, Field, Prefix, ValueRange};
use serde_json::Value;

use crate::router::{Daemon, Router};

/// Each component's type and field, and its name in BIRD and in FRR. TCP flags are no `Field`.
const COMPONENTS: [(u8, Option<Field>, &str, &str); 8] = [
    (3, Some(Field::Protocol), "proto", "IP Protocol"),
    (5, Some(Field::DstPort), "dport", "Destination Port"),
    (6, Some(Field::SrcPort), "sport", "Source Port"),
    (7, Some(Field::IcmpType), "icmp type", "ICMP Type"),
    (8, Some(Field::IcmpCode), "icmp code", "ICMP Code"),
    (9, None, "tcp flags", "TCP Flags"),
    (10, Some(Field::Length), "length", "Packet Length"),
    (12, Some(Field::Fragment), "fragment", "Packet Fragment"),
];
/// The fragment bits that are set, and those that are clear, for `none`, `first` and `later`.
const FRAGMENT_BITS: [(u8, u8); 3] = [(0, 6), (4, 0), (2, 4)];

fn format_ranges(daemon: Daemon, field: Field, ranges: &[ValueRange]) -> String {
    let texts = ranges.iter().map(|&ValueRange { min, max }| {
        let texts = if min == max {
            [format!("{min}"), format!("1:{min}"), format!("= {min}")]
        } else if min == 0 {
            [format!("<= {max}"), format!("5:{max}"), format!("<= {max}")]
        } else if max == field.max_value() {
            [format!(">= {min}"), format!("3:{min}"), format!(">= {min}")]
        } else {
            [
                format!("{min}..{max}"),
                format!("3:{min} &5:{max}"),
                format!(">= {min} , <= {max}"),
            ]
        };
        texts[daemon as usize].clone()
    });
    texts
        .collect::<Vec<_>>()
        .join([",", " ", " , "][daemon as usize])
}

/// Formats alternatives, each of which has bits that are set and bits that are clear.
fn format_bitmasks(daemon: Daemon, alternatives: impl Iterator<Item = (u8, u8)>) -> String {
    let texts = alternatives.map(|(set, clear)| {
        let (terms, conjunction) = match daemon {
            Daemon::Bird => (
                [format!("{set:#x}/{set:#x}"), format!("0x0/{clear:#x}")],
                " && ",
            ),
            Daemon::GoBgp => ([format!("1:{set}"), format!("2:{clear}")], " &"),
            Daemon::Frr => ([format!("= {set}"), format!("∋ ! {clear}")], ",&"),
        };
        terms[usize::from(set == 0)..=usize::from(clear != 0)].join(conjunction)
    });
    texts
        .collect::<Vec<_>>()
        .join([",", " ", ",|"][daemon as usize])
}

fn format_prefix(prefix: Prefix) -> String {
    format!(
        "{}/{}",
        prefix.family().build_address(prefix.bits()),
        prefix.length()
    )
}

fn format_match(daemon: Daemon, matcher: &FlowSpecMatch) -> String {
    let is_ipv6 = matcher.dst_addr.family() == Family::V6;
    let mut parts = Vec::new();
    for (names, prefix) in [
        (["dst", "1", "Destination Address"], Some(matcher.dst_addr)),
        (["src", "2", "Source Address"], matcher.src_addr),
    ] {
        let offset = if is_ipv6 && daemon == Daemon::Frr {
            "/off 0"
        } else {
            ""
        };
        parts.extend(prefix.map(|prefix| {
            format!(
                "{} {}{offset}",
                names[daemon as usize],
                format_prefix(prefix)
            )
        }));
    }
    for (component_type, field, bird_name, frr_name) in COMPONENTS {
        let condition = match field {
            None => matcher.tcp_flags.as_ref().map(|alternatives| {
                format_bitmasks(
                    daemon,
                    alternatives
                        .iter()
                        .map(|flags| (flags.value, flags.mask & !flags.value)),
                )
            }),
            Some(Field::Fragment) => matcher.ranges.get(&Field::Fragment).map(|ranges| {
                let states = ranges.iter().flat_map(|range| range.min..=range.max);
                format_bitmasks(daemon, states.map(|state| FRAGMENT_BITS[state as usize]))
            }),
            Some(field) => matcher
                .ranges
                .get(&field)
                .map(|ranges| format_ranges(daemon, field, ranges)),
        };
        let name = match daemon {
            Daemon::Bird if is_ipv6 && field == Some(Field::Protocol) => "next header".into(),
            Daemon::Bird => bird_name.into(),
            Daemon::GoBgp => component_type.to_string(),
            Daemon::Frr => frr_name.into(),
        };
        parts.extend(condition.map(|condition| format!("{name} {condition}")));
    }
    parts.join("; ")
}

/// BIRD truncates a match at 256 characters, of which its longer spellings need some.
pub(crate) fn can_show_match(matcher: &FlowSpecMatch) -> bool {
    format_match(Daemon::Bird, matcher).len() <= 200
}

/// Returns the line that [`list_routes`] should have for `route`.
pub(crate) fn format_route(daemon: Daemon, route: &Route) -> String {
    match route {
        Route::Blackhole(address) => format!("blackhole {}", format_prefix((*address).into())),
        Route::FlowSpec { matcher, action } => {
            let rate = match action {
                FlowSpecAction::Discard => 0,
                FlowSpecAction::RateLimit { bytes_per_s } => *bytes_per_s,
            };
            format!("{}; rate {rate}", format_match(daemon, matcher))
        }
    }
}

fn list_bird_routes(router: &Router) -> BTreeSet<String> {
    let output = router
        .run_query("show route table all primary all")
        .replace(" || ", ",")
        .replace("!first_fragment", "0x0/0x4")
        .replace("first_fragment", "0x4/0x4")
        .replace("is_fragment", "0x2/0x2");
    let (mut routes, mut components) = (BTreeSet::new(), "");
    for line in output.lines() {
        if let Some((_, remainder)) = line.split_once("{ ") {
            components = remainder.split_once(" }").unwrap().0;
        } else if let Some((_, bits)) = line.split_once("(generic, 0x80060000, 0x") {
            let rate = f32::from_bits(u32::from_str_radix(bits.trim_end_matches(')'), 16).unwrap());
            routes.insert(format!("{components} rate {rate}"));
        } else if let Some((prefix, _)) = line.split_once(" blackhole ") {
            routes.insert(format!("blackhole {}", prefix.trim()));
        }
    }
    routes
}

fn format_gobgp_path(path: &Value) -> String {
    let find_attribute = |type_code: u8| {
        let mut attributes = path["attrs"].as_array().unwrap().iter();
        attributes
            .find(|attribute| attribute["type"] == type_code)
            .unwrap()
    };
    if let Some(prefix) = path["nlri"]["prefix"].as_str() {
        assert_eq!(find_attribute(8)["communities"][0], 0xffff_029a_u32);
        return format!("blackhole {prefix}");
    }
    let mut line = String::new();
    for component in path["nlri"]["value"].as_array().unwrap() {
        write!(line, "{}", component["type"]).unwrap();
        if let Some(prefix) = component["value"]["prefix"].as_str() {
            write!(line, " {prefix}").unwrap();
        }
        for term in component["value"].as_array().into_iter().flatten() {
            let operator = term["op"].as_u64().unwrap();
            let conjunction = if operator & 0x40 == 0 { "" } else { "&" };
            write!(line, " {conjunction}{}:{}", operator & 0x0f, term["value"]).unwrap();
        }
        line.push_str("; ");
    }
    format!("{line}rate {}", find_attribute(16)["value"][0]["rate"])
}

fn list_gobgp_routes(router: &Router) -> BTreeSet<String> {
    let mut routes = BTreeSet::new();
    for family in ["ipv4-flowspec", "ipv6-flowspec", "ipv4", "ipv6"] {
        let table: Value =
            serde_json::from_str(&router.run_query(&format!("global rib -a {family} -j"))).unwrap();
        routes.extend(
            table
                .as_object()
                .unwrap()
                .values()
                .map(|paths| format_gobgp_path(&paths[0])),
        );
    }
    routes
}

fn list_frr_routes(router: &Router) -> BTreeSet<String> {
    let mut routes = BTreeSet::new();
    for family in ["ipv4", "ipv6"] {
        let output = router.run_query(&format!("show bgp {family} flowspec detail"));
        for entry in output.split("BGP flowspec entry").skip(1) {
            let (components, action) = entry.split_once("FS:rate ").unwrap();
            let lines = components.trim_end().lines().skip(1);
            let parts: Vec<_> = lines
                .map(|line| line.split_whitespace().collect::<Vec<_>>().join(" "))
                .collect();
            routes.insert(format!(
                "{}; rate {}",
                parts.join("; "),
                action.split_once('.').unwrap().0
            ));
        }
        let table: Value =
            serde_json::from_str(&router.run_query(&format!("show bgp {family} unicast json")))
                .unwrap();
        let prefixes = table["routes"].as_object().unwrap().keys();
        routes.extend(prefixes.map(|prefix| format!("blackhole {prefix}")));
    }
    routes
}

/// Returns the routes that the daemon has.
pub(crate) fn list_routes(router: &Router) -> BTreeSet<String> {
    match router.daemon {
        Daemon::Bird => list_bird_routes(router),
        Daemon::GoBgp => list_gobgp_routes(router),
        Daemon::Frr => list_frr_routes(router),
    }
}
