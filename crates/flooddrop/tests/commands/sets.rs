//! Address sets and limits per source, through the command line.

use serde_json::json;

use crate::{Fleet, wait_until};

#[test]
fn set_is_imported_used_replaced_exported_and_removed() {
    let fleet = Fleet::start();
    let is_dropped = |source: &str| {
        fleet.get_json(&format!("explain dst_addr=198.18.0.1 src_addr={source}"))["verdict"]
            == "drop"
    };
    fleet.assert_error(
        "rule add dst_addr=198.18.0.1 src_addr=@bots",
        "no set has that name",
    );
    fleet.write_file(
        "bots.txt",
        "# comment\n192.0.2.0/25\n192.0.2.128/25\n2001:db8:1::/48\n",
    );
    fleet.assert_output("set import bots bots.txt --dry-run", "Would save");
    fleet.assert_output("set list", "No sets");
    fleet.assert_output("set import bots bots.txt", "3 entries");
    fleet.assert_output("rule add src_addr=@bots --dry-run", "Nothing was saved");
    let id = fleet.get_json("rule add src_addr=@bots")["id"].take();
    fleet.assert_error("allow add src_addr=@bots", "action allow");
    fleet.assert_error("rule add dst_addr=@bots", "only src_addr");
    wait_until("the set is enforced", || is_dropped("192.0.2.200"));
    assert!(!is_dropped("192.0.3.0"));
    let set = fleet.get_json("set list")["sets"][0].take();
    assert_eq!(
        [&set["entry_count"], &set["range_count"], &set["rule_count"]],
        [3, 2, 1]
    );
    assert_eq!(
        fleet.get_text("set export bots"),
        "192.0.2.0/24\n2001:db8:1::/48\n"
    );
    fleet.assert_output("rule export", "@bots");

    // The second list has the fleet's own hosts, which only the agent knows.
    for (list, expected) in [
        ("64.0.0.0/3", "more than a /8"),
        ("127.0.0.0/24", "control traffic"),
    ] {
        fleet.write_file("broad.txt", list);
        fleet.assert_error("set import bots broad.txt", expected);
    }
    fleet.write_file("bad.txt", "192.0.2.1 dst_port=53\n");
    fleet.assert_error("set import bots bad.txt", "bad.txt");
    fleet.write_file("empty.txt", "");
    fleet.assert_error("set import bots empty.txt", "empty");
    assert!(is_dropped("192.0.2.200"));
    fleet.write_file("bots.txt", "192.0.3.0/24\n");
    fleet.get_text("set import bots bots.txt --reason refresh");
    wait_until("the new set is enforced", || is_dropped("192.0.3.0"));
    assert!(!is_dropped("192.0.2.200"));
    wait_until("the history has the change", || {
        fleet.get_text("history").contains("set bots now has")
    });

    fleet.assert_error("set remove bots", "uses set bots");
    fleet.get_text(&format!("rule withdraw {}", id.as_str().unwrap()));
    fleet.get_text("set remove bots");
}

#[test]
fn limit_stays_per_source_through_an_update_and_an_export() {
    let fleet = Fleet::start();
    fleet.assert_error(
        "rule add dst_addr=198.18.0.1 --per-source",
        "only to action rate_limit",
    );
    let id = fleet.get_json("rule add dst_addr=198.18.0.1 --pps 100 --per-source")["id"].take();
    let update = |options: &str, expected: &str| {
        wait_until("the rule is listed", || {
            fleet.get_text("rule list").contains("198.18.0.1")
        });
        fleet.get_text(&format!("rule update {} {options}", id.as_str().unwrap()));
        wait_until(expected, || fleet.get_text("rule list").contains(expected));
    };
    update("--pps 200", "limit 200 pps per source");
    fleet.assert_output("explain dst_addr=198.18.0.1", "for its source");
    fleet.write_file(
        "rules.json",
        &fleet.get_text("rule export --action rate_limit"),
    );
    update("--pps 300 --per-source=false", "limit 300 pps");
    fleet.get_text("rule import rules.json");
    wait_until("both limits are listed", || {
        let rules = fleet.get_json("rule list --action rate_limit")["rules"].take();
        [0, 1].map(|index| rules[index]["per_source"].clone()) == [json!(null), json!(true)]
    });
}

#[test]
fn searches_and_explanations_look_an_address_up_in_the_sets() {
    let fleet = Fleet::start();
    fleet.write_file("bots.txt", "192.0.2.64/26\n");
    fleet.get_text("set import bots bots.txt");
    fleet.get_text("rule add dst_addr=198.18.0.1 src_addr=@bots");
    fleet.get_text("rule add src_addr=@bots dst_port=123");
    for (options, expected_count) in [
        ("--address 192.0.2.65", 2),
        ("--address 192.0.2.0/24", 2),
        ("--address 192.0.2.0/26", 0),
        ("--address 192.0.2.128", 0),
        ("--address 198.18.0.1", 1),
        ("--search src_addr=192.0.2.127", 2),
        ("--search src_addr=192.0.2.128", 0),
        ("--search src_addr=192.0.2.63-192.0.2.64", 2),
        ("--search src_addr=::/0", 0),
        ("--search src_addr=@bots", 2),
    ] {
        let rules = fleet.get_json(&format!("rule list --action drop {options}"))["rules"].take();
        assert_eq!(rules.as_array().unwrap().len(), expected_count, "{options}");
    }
    for (terms, expected) in [
        ("src_addr=192.0.2.1", true),
        ("src_addr=192.0.2.65", false),
        ("dst_addr=198.18.0.2 src_addr=192.0.2.1", true),
        ("dst_addr=198.18.0.2 src_addr=192.0.2.65", false),
        ("dst_addr=198.18.0.2", false),
    ] {
        let reply = fleet.get_json(&format!("explain {terms}"));
        assert_eq!(reply["is_decided"], expected, "{terms}");
    }
}

#[test]
fn json_after_other_lines_is_not_read_as_a_table() {
    let fleet = Fleet::start();
    let list = r#"{"addresses":["192.0.2.0/24","198.51.100.1","2001:db8::/48"]}"#;
    for first_line in ["// exported today", "# bots", "Blocked hosts"] {
        fleet.write_file("bots.json", &format!("{first_line}\n{list}\n"));
        fleet.assert_error("set import bots bots.json", "line 2 is JSON");
    }
}
