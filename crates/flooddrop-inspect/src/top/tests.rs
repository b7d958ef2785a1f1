use flooddrop_core::{Match, protocol};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::*;
use crate::dns::tests::build_query;

fn create_table(names: &str) -> TopTable {
    let dimensions: Vec<_> = names.split(',').map(|it| it.parse().unwrap()).collect();
    TopTable::new(&dimensions)
}

fn add_query(table: &mut TopTable, name: &str, pps: u32) {
    let header = PacketHeader::new([192, 0, 2, 1].into(), protocol::UDP);
    let query = build_query(name.split('.').map(str::as_bytes));
    table.add_packet(
        &header,
        &query,
        Rates::from_packets(&header, pps.into(), false),
    );
}

/// Returns the values of each row's key, and then its packet rate.
fn list_rows(table: TopTable, limit: usize) -> Value {
    let dimensions = table.dimensions.clone();
    let convert_row = |(key, rates): &(Key, Rates)| {
        let values = dimensions.iter().zip(key);
        let values = values.map(|(dimension, value)| dimension.convert_to_json(value));
        values.chain([rates.pps.into()]).collect::<Value>()
    };
    let rows = table.into_result(limit).rows;
    rows.iter().map(convert_row).collect()
}

fn parse_header(fields: &str) -> PacketHeader {
    PacketHeader::try_from(&fields.parse::<Match>().unwrap()).unwrap()
}

#[test]
fn keys_have_the_form_of_matches_and_absent_fields_are_null() {
    let mut table = create_table("dst_addr,src_prefix,protocol,dst_port,tcp_flags,connection");
    for (fields, pps) in [
        (
            "dst_addr=192.0.2.1 src_addr=198.51.100.7 protocol=tcp dst_port=80 tcp_flags=S",
            3.0,
        ),
        (
            "dst_addr=192.0.2.1 src_addr=198.51.100.9 protocol=tcp dst_port=80 tcp_flags=S",
            4.0,
        ),
        (
            "dst_addr=2001:db8::1 src_addr=2001:db8:1:2::3 protocol=99 connection=new",
            9.0,
        ),
    ] {
        let header = parse_header(fields);
        table.add_packet(&header, &[], Rates::from_packets(&header, pps, false));
    }
    let expected = json!([
        ["2001:db8::1", "2001:db8:1::/48", 99, null, null, "new", 9.0],
        [
            "192.0.2.1",
            "198.51.100.0/24",
            "tcp",
            80,
            "S",
            "unknown",
            7.0
        ],
    ]);
    assert_eq!(list_rows(table, 10), expected);
}

#[test]
fn random_subdomains_of_any_shape_become_their_suffix() {
    let shapes: [fn(u32) -> String; 6] = [
        |number| format!("{number:x}.bank.example"),
        |number| format!("www.{number:x}.Bank.example"),
        |number| format!("{number:x}.{:x}.bank.example", number % 36),
        |number| format!("{}.bank.example", number % 100),
        |number| format!("{number:x}.{number:o}.{number}.bank.example"),
        |number| format!("{}.{}.bank.example", number % 7, number % 1000),
    ];
    for (shape, query_count) in shapes.iter().flat_map(|it| [(it, 200), (it, 60_000)]) {
        let (mut table, mut random) = (create_table("dns_name"), StdRng::seed_from_u64(43));
        for _ in 0..query_count {
            add_query(&mut table, &shape(random.random()), 1);
            assert!(table.rows.len() < MAX_ROW_COUNT);
        }
        add_query(&mut table, "www.shop.example", 9);
        add_query(&mut table, "mail.shop.example", 2);
        add_query(&mut table, "www.bank.example", query_count / 5);
        let rows = list_rows(table, 4);
        let expected = json!([
            ["bank.example", f64::from(query_count)],
            ["www.bank.example", f64::from(query_count / 5)],
            ["www.shop.example", 9.0],
            ["mail.shop.example", 2.0],
        ]);
        assert_eq!(rows, expected, "{}", shape(1));
    }
}

#[test]
fn flood_leads_among_many_zones_and_across_servers() {
    let (mut fleet, mut random) = (create_table("dns_name"), StdRng::seed_from_u64(43));
    for _ in 0..1000 {
        // A server has too few of the flood's names to shorten them itself.
        let mut server = create_table("dns_name");
        for _ in 0..5 {
            let name = format!("{}.bank.example", random.random::<u32>());
            add_query(&mut server, &name, 1);
        }
        for _ in 0..20 {
            let name = format!("www.zone{}.example", random.random_range(0..150));
            add_query(&mut server, &name, 1);
        }
        fleet.merge_part(server.into_part(1));
    }
    assert_eq!(list_rows(fleet, 1), json!([["bank.example", 5000.0]]));
}

#[test]
fn packets_without_a_name_count_only_in_the_total() {
    let mut table = create_table("protocol,dns_name");
    let header = parse_header("dst_addr=192.0.2.1 protocol=udp length=100");
    table.add_packet(&header, &[0; 72], Rates::from_packets(&header, 5.0, true));
    add_query(&mut table, "example", 1);
    let expected = Rates {
        pps: 6.0,
        bps: 4000.0,
        dropped_pps: 5.0,
    };
    assert_eq!(table.total, expected);
    assert_eq!(list_rows(table, 9), json!([["udp", "example", 1.0]]));
}

#[test]
fn heavy_keys_survive_a_million_random_ones() {
    let (mut table, mut random) = (create_table("src_addr"), StdRng::seed_from_u64(43));
    let mut header = parse_header("dst_addr=192.0.2.1 protocol=udp");
    for index in 0..1_000_000_u32 {
        let source = match index % 1000 {
            0 => 0xc633_6401,
            1..=10 => 0xc633_6402,
            _ => random.random::<u32>() >> 1,
        };
        header.src_addr = u128::from(source) << 96;
        table.add_packet(&header, &[], Rates::from_packets(&header, 1.0, false));
        assert!(table.rows.len() < MAX_ROW_COUNT);
    }
    let expected = json!([["198.51.100.2", 10_000.0], ["198.51.100.1", 1000.0]]);
    assert_eq!(list_rows(table, 2), expected);
}
