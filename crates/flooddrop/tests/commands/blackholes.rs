//! `blackhole`, on a running fleet.

use crate::{Fleet, wait_until};

#[test]
fn a_blackhole_is_listed_recorded_and_ended_by_an_allowlist_entry() {
    let fleet = Fleet::start();
    fleet.assert_error("blackhole add 198.18.0.9", "--ttl");
    fleet.assert_error(
        "blackhole add 198.18.0.0/24 --ttl 1h",
        "one IPv4 or IPv6 address",
    );
    for address in ["198.18.0.9", "198.18.0.10", "2001:db8::9"] {
        fleet.assert_output(
            &format!("blackhole add {address} --ttl 1h --reason ticket-7"),
            address,
        );
    }
    fleet.assert_output("blackhole list", "ticket-7");
    fleet.assert_output("blackhole remove 198.18.0.10", "Removed");
    fleet.assert_error("blackhole remove 198.18.0.10", "has no blackhole");

    let entry = fleet.get_json("allow add 192.0.2.7")["id"].take();
    let entry = entry.as_str().unwrap();
    let blackholes = fleet.get_json("blackhole list")["blackholes"].take();
    assert_eq!(blackholes.as_array().unwrap().len(), 1);
    assert_eq!(blackholes[0]["address"], "2001:db8::9");
    fleet.assert_error(
        "blackhole add 198.18.0.9 --ttl 1h",
        &format!("allowlist entry {entry} "),
    );

    let token = fleet.get_text("token create customer --prefix 2001:db8::/32");
    fleet.write_file("customer.token", &token);
    for command in ["add 2001:db8::8 --ttl 1h", "remove 2001:db8::9"] {
        fleet.assert_error(
            &format!("blackhole {command} --token-file customer.token"),
            "confined",
        );
    }

    fleet.get_text("blackhole add 2001:db8::9 --ttl 1s");
    for (address, expected) in [
        (
            "198.18.0.9",
            format!("withdrawn for allowlist entry {entry}"),
        ),
        ("2001:db8::9", "expired".to_owned()),
    ] {
        wait_until("the history has the end of the blackhole", || {
            fleet
                .get_text(&format!("history --address {address}"))
                .contains(&expected)
        });
    }
    fleet.assert_output("blackhole list", "No blackholes.");
}

#[test]
fn a_customer_reads_the_blackholes_of_its_own_addresses() {
    let fleet = Fleet::start();
    let token = fleet.get_text("token create customer --prefix 198.18.0.0/28");
    fleet.write_file("customer.token", &token);
    for address in ["198.18.0.99", "198.18.0.9"] {
        fleet.get_text(&format!("blackhole add {address} --ttl 1h --user alice"));
    }
    for command in ["blackhole list", "history"] {
        let read_output = || fleet.get_text(&format!("{command} --token-file customer.token"));
        wait_until(&format!("{command} has the blackhole"), || {
            read_output().contains("198.18.0.9 ")
        });
        let text = read_output();
        assert!(!text.contains(".99") && !text.contains("alice"), "{text}");
    }
}

#[test]
fn adding_a_blackhole_in_observe_mode_says_that_it_is_not_announced() {
    let fleet = Fleet::start();
    let command = "blackhole add 198.18.0.9 --ttl 1h";
    assert!(!fleet.get_text(command).contains("observe"));
    fleet.get_text("policy set mode=observe");
    fleet.assert_output(command, "does not announce it");
}
