//! Blackholes, and the allowlist entries that refuse or end them.

use std::net::IpAddr;
use std::time::Duration;

use flooddrop_core::{Action, FeatureLevel, Policy, RuleId};
use flooddrop_log::{Command, Operation, RefusalKind, RuleSpec, StateMachine};

use crate::fixture::*;
use crate::fleet::Fleet;

const TTL: Duration = Duration::from_secs(10);

fn build_addition(address: &str) -> Operation {
    Operation::AddBlackhole {
        address: address.parse().unwrap(),
        ttl: TTL,
    }
}

fn build_entry(match_text: &str) -> RuleSpec {
    RuleSpec {
        confirm_broad: true,
        ..RuleSpec::new(Action::Allow, match_text.parse().unwrap())
    }
}

fn start_log() -> TestLog {
    let prefixes = ["198.18.0.0/15", "2001:db8::/32", "224.0.0.0/4"];
    TestLog::new(Policy {
        protected_prefixes: prefixes.map(|text| text.parse().unwrap()).into(),
        ..build_policy()
    })
}

fn list_addresses(log: &TestLog) -> Vec<String> {
    log.state()
        .blackholes()
        .keys()
        .map(IpAddr::to_string)
        .collect()
}

#[test]
fn an_entry_that_can_match_a_routed_packet_refuses_and_ends_a_blackhole() {
    const IPV4: &str = "198.18.0.9";
    const IPV6: &str = "2001:db8::9";
    for (match_text, expected) in [
        (
            "dst_addr=198.18.0.0/24 protocol=tcp dst_port=22",
            &[IPV6][..],
        ),
        ("dst_addr=198.18.0.3-198.18.0.9", &[IPV6]),
        ("dst_addr=198.18.0.10-198.18.0.12", &[IPV4, IPV6]),
        ("src_addr=192.0.2.7", &[IPV6]),
        ("src_addr=2001:db8:1::/48", &[IPV4]),
        ("src_addr=192.0.2.7 dst_addr=198.18.0.8", &[IPV4, IPV6]),
        ("protocol=udp dst_port=53", &[]),
        (
            "dst_addr=::/0 protocol=icmpv6 icmp_type=133-137 ttl=255",
            &[IPV4, IPV6],
        ),
        (
            "dst_addr=::/0 protocol=icmpv6 icmp_type=133-137 ttl=254-255",
            &[IPV4],
        ),
        // Its later fragments have no condition on the TTL.
        ("protocol=tcp dst_port=179 ttl=255", &[]),
    ] {
        let mut log = start_log();
        for address in [IPV4, IPV6] {
            log.execute_operation(&build_addition(address)).unwrap();
        }
        let outcome = log.execute_operation(&Operation::Create(build_entry(match_text)));
        assert_eq!(outcome.as_ref().unwrap().revision, log.state().revision());
        assert_eq!(list_addresses(&log), expected, "{match_text}");
        let id = get_rule_id(outcome);
        for address in [IPV4, IPV6] {
            match log.execute_operation(&build_addition(address)) {
                Ok(_) => assert!(expected.contains(&address), "{match_text}"),
                Err(refusal) => assert!(
                    refusal.message.contains(&format!("entry {id} ")),
                    "{refusal}"
                ),
            }
        }
        assert_eq!(list_addresses(&log), expected, "{match_text}");
    }
}

#[test]
fn every_way_to_write_an_entry_or_unprotect_the_address_ends_a_blackhole() {
    let entry = || build_entry("src_addr=192.0.2.7");
    let unprotected = Policy {
        protected_prefixes: vec!["198.19.0.0/16".parse().unwrap()],
        ..build_policy()
    };
    for operation in [
        Operation::Import(vec![build_drop_spec(2), entry()]),
        Operation::ReplaceFeed {
            name: "partners".into(),
            rules: vec![entry()],
        },
        Operation::Update(RuleId::Global(1), entry()),
        Operation::SetPolicy {
            policy: unprotected.into(),
            if_match: None,
        },
    ] {
        let mut log = start_log();
        log.execute_operation(&build_addition("198.18.0.9"))
            .unwrap();
        log.execute_operation(&build_create(1)).unwrap();
        assert_eq!(list_addresses(&log).len(), 1);
        log.execute_operation(&operation).unwrap();
        assert!(list_addresses(&log).is_empty(), "{operation:?}");
    }
}

#[test]
fn refuses_invalid_requests() {
    let mut log = start_log();
    let address = "198.18.0.9".parse().unwrap();
    for (operation, expected) in [
        (build_addition("192.0.2.1"), "not in protected_prefixes"),
        (build_addition("224.0.0.5"), "not a routable"),
        (
            Operation::AddBlackhole {
                address,
                ttl: Duration::ZERO,
            },
            "ttl_s is 0",
        ),
        (Operation::RemoveBlackhole(address), "has no blackhole"),
    ] {
        let refusal = log.execute_operation(&operation).unwrap_err();
        assert!(refusal.message.contains(expected), "{refusal}");
    }
    for host in 0..100 {
        log.execute_operation(&build_addition(&format!("198.18.1.{host}")))
            .unwrap();
    }
    assert_eq!(
        get_refusal_kind(log.execute_operation(&build_addition("198.18.0.9"))),
        RefusalKind::RuleLimit
    );
    log.execute_operation(&build_addition("198.18.1.0"))
        .unwrap();

    let mut old_log = TestLog::with_level(build_policy(), FeatureLevel::V3);
    let refusal = old_log
        .execute_operation(&build_addition("198.18.0.9"))
        .unwrap_err();
    assert!(
        refusal.message.contains("needs feature level 4"),
        "{refusal}"
    );
}

#[test]
fn a_blackhole_survives_a_snapshot_and_ends_by_either_clock() {
    let mut log = start_log();
    log.execute_operation(&build_addition("198.18.0.9"))
        .unwrap();
    log.advance_time_ms(9000);
    log.execute_operation(&build_addition("198.18.0.9"))
        .unwrap();
    log.advance_time_ms(9999);
    assert_eq!(list_addresses(&log).len(), 1);
    let mut restored = StateMachine::decode(&log.machine.build_snapshot().encode()).unwrap();
    assert_eq!(restored.state().blackholes(), log.state().blackholes());
    log.advance_time_ms(1);
    assert!(list_addresses(&log).is_empty());

    // Log time stands still while every replica is down.
    restored.apply(&Command {
        clock_offset_ms: 60_000,
        ..Command::default()
    });
    assert!(restored.state().blackholes().is_empty());
}

#[test]
fn every_agent_learns_of_a_blackhole_and_of_its_expiry() {
    let mut fleet = Fleet::start(1, 6);
    fleet
        .execute_operation(0, build_addition("198.18.0.9"))
        .unwrap();
    for (duration, expected_count) in [(TTL / 2, 1), (TTL, 0)] {
        fleet.run_for(duration);
        for client in fleet.iter_running_clients() {
            assert_eq!(client.state().blackholes().len(), expected_count);
        }
    }
}

#[test]
fn a_control_entry_without_a_destination_refuses_with_its_cause_and_remedy() {
    let mut log = start_log();
    let entry = "src_addr=2001:db8:1111:2222:3333:4444:5555:6666 protocol=tcp src_port=7400 dst_port=1024-65535";
    let inventory = Operation::SetInventory {
        site_sizes: log.state().site_sizes().clone(),
        control_allowlist: vec![entry.parse().unwrap()],
    };
    log.execute_operation(&inventory).unwrap();
    let addition = build_addition("2001:db8:aaaa:bbbb:cccc:dddd:eeee:ffff");
    let message = log.execute_operation(&addition).unwrap_err().message;
    assert!(
        message.contains("allowlist entry g1 ") && message.ends_with("address of one family"),
        "{message}"
    );
}
