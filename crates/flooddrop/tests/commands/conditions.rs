//! Rules with conditions on the payload, through every command that takes a match.

use serde_json::json;

use crate::Fleet;

#[test]
fn payload_and_name_are_staged_explained_exported_and_imported() {
    let fleet = Fleet::start();
    let name_match = "dst_addr=198.18.0.1 dns_name=Bank.Example.";
    fleet.assert_output(
        &format!("rule add {name_match} --mode observe"),
        "dns_name=bank.example",
    );
    fleet
        .get_text("rule add dst_addr=198.18.0.1 protocol=udp payload=8:C0FFEE/fff0ff --site site0");
    let explain = |terms: &str| {
        let reply = fleet.get_json(&format!("explain dst_addr=198.18.0.1 protocol=udp {terms}"));
        (reply["reason"].clone(), reply["is_decided"] == true)
    };
    crate::wait_until("the rules are enforced", || {
        explain("payload=7:00c0f1ee") == (json!("drop_rule"), true)
    });
    assert_eq!(explain("payload=8:c0f1ef"), (json!("no_rule"), true));
    assert_eq!(explain("dns_name=x.bank.example").0, "observed");
    assert_eq!(explain("dst_port=53"), (json!("no_rule"), false));
    fleet.assert_output("rule list --search dns_name=x.bank.example", "bank.example");
    fleet.assert_output(
        "rule add dst_addr=198.18.0.1 payload=0:00 --dry-run",
        "Nothing was saved",
    );
    fleet.assert_error(
        "allow add 192.0.2.1 payload=0:00",
        "payload does not apply to action allow",
    );
    fleet.assert_error("rule add dns_name=example", "confirm");

    let list_matches = || {
        let rules = fleet.get_json("rule list --action drop")["rules"].take();
        let rules = rules.as_array().unwrap().iter();
        rules.map(|rule| rule["match"].clone()).collect::<Vec<_>>()
    };
    let mut expected = list_matches();
    assert_eq!(expected[1]["payload"], "8:c0f0ee/fff0ff");
    fleet.write_file("rules.json", &fleet.get_text("rule export"));
    for rule in fleet.get_json("rule list --action drop")["rules"]
        .as_array()
        .unwrap()
    {
        fleet.get_text(&format!("rule withdraw {}", rule["id"].as_str().unwrap()));
    }
    fleet.get_text("rule import rules.json");
    // Only a table of match fields has conditions. Elsewhere, a name is a note.
    fleet.write_file(
        "names.csv",
        "dst_addr,dns_name,owner\n198.18.0.2,shop.example,alice\n",
    );
    fleet.write_file("hosts.csv", "ip,dns_name\n192.0.2.7,bot.example\n");
    fleet.get_text("rule import names.csv");
    fleet.get_text("rule import hosts.csv");
    expected.push(json!({"dst_addr": "198.18.0.2", "dns_name": "shop.example"}));
    expected.push(json!({"src_addr": "192.0.2.7"}));
    crate::wait_until("the imports are enforced", || list_matches() == expected);
}

#[test]
fn long_list_for_one_destination_needs_confirmation_only_with_many_masks() {
    let fleet = Fleet::start();
    let import_list = |rule_count: usize, format_terms: &dyn Fn(usize) -> String| {
        let lines: Vec<_> = (0..rule_count).map(format_terms).collect();
        fleet.write_file("list.txt", &lines.join("\n"));
        "rule import list.txt"
    };
    let import_masks = |rule_count: usize, destination_count: usize| {
        import_list(rule_count, &|index| {
            let host = index % destination_count;
            format!("dst_addr=198.18.0.{host} payload=8:ffffff/ff{index:04x}")
        })
    };
    fleet.assert_error(import_masks(1001, 1), "each packet is tested against");
    fleet.get_text(&format!("{} --confirm-broad", import_masks(1001, 1)));
    fleet.get_text(import_masks(2000, 2));
    fleet.get_text(import_list(2000, &|index| {
        format!("dst_addr=198.18.0.1 dns_name=n{index}.example")
    }));
}

#[test]
fn url_is_not_taken_for_a_name() {
    let fleet = Fleet::start();
    let format_command = |name| format!("rule add dst_addr=198.18.0.1 dns_name={name}");
    for name in ["https://bank.example/", "bank.example:53"] {
        fleet.assert_error(&format_command(name), "only the name");
    }
    fleet.get_text(&format_command("a:b.0/25.2.0.192.in-addr.arpa"));
}
