//! The verdicts of a packet thread while a large batch enters the filter.

use std::net::Ipv4Addr;
use std::time::Duration;

use flooddrop_core::{PacketHeader, Verdict};
use serde_json::{Value, json};

use crate::fleet::TestFleet;

#[test]
fn packet_that_both_versions_of_a_large_feed_drop_never_passes() {
    let fleet = TestFleet::start_sites(&[1]);
    let (client, mut worker) = (fleet.create_client(0), fleet.create_worker());
    let mut policy = client.get_json("/v1/policy");
    policy["prefix_overrides"] = json!([{"prefix": "203.0.113.2", "mode": "observe"}]);
    client
        .send_request("PUT", "/v1/policy", &policy)
        .expect_status(200);
    let replace_feed = |prefix_length: u8| {
        let build_rule = |index: u32| {
            let network = Ipv4Addr::from_bits(0x6440_0000 + (index << 8));
            json!({"action": "drop", "match": {"src_addr": format!("{network}/{prefix_length}")}})
        };
        let body = json!({"rules": (0..5000).map(build_rule).collect::<Vec<_>>()});
        client
            .send_request("PUT", "/v1/feeds/blocklist", &body)
            .expect_status(200);
    };
    let headers = ["203.0.113.1", "203.0.113.2"].map(|destination| {
        let fields = json!({"src_addr": "100.64.0.1", "dst_addr": destination});
        serde_json::from_value::<PacketHeader>(fields).unwrap()
    });
    replace_feed(24);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| (25..28).for_each(replace_feed));
        while !writer.is_finished() {
            let mut verdicts = [Verdict::Pass; 2];
            worker.classify(&headers, &mut verdicts);
            assert_eq!(verdicts, [Verdict::Drop, Verdict::Pass]);
            std::thread::sleep(Duration::from_micros(200));
        }
    });
}

#[test]
fn listings_never_show_a_part_of_a_long_list() {
    const RULE_COUNT: u32 = 9000;
    let fleet = TestFleet::start_sites(&[2]);
    let [writer, reader] = [0, 1].map(|index| fleet.create_client(index));
    let build_rule = |index| json!({"action": "drop", "match": {"src_addr": Ipv4Addr::from_bits(0x6440_0000 + index)}});
    let body = json!({"rules": (0..RULE_COUNT).map(build_rule).collect::<Vec<_>>()});
    std::thread::scope(|scope| {
        let replacements = scope.spawn(|| {
            for _ in 0..3 {
                (writer.send_request("PUT", "/v1/feeds/blocklist", &body)).expect_status(200);
                (writer.send_request("DELETE", "/v1/feeds/blocklist", &Value::Null))
                    .expect_status(200);
            }
        });
        let count_feed_rules = || reader.get_json("/v1/feeds")["feeds"][0]["rule_count"].as_u64();
        let count_rules = || {
            Some(
                reader.get_json("/v1/rules?limit=10000")["rules"]
                    .as_array()?
                    .len() as u64,
            )
        };
        for count in [&count_feed_rules as &(dyn Fn() -> _ + Sync), &count_rules]
            .into_iter()
            .cycle()
        {
            let rule_count = count().unwrap_or(0);
            assert!(
                [0, RULE_COUNT.into()].contains(&rule_count),
                "{rule_count} rules"
            );
            if replacements.is_finished() {
                break;
            }
        }
    });
}
