//! Floods that begin before the site has a baseline.

use crate::site::{RANDOM_UDP, TestSite, WEB, override_fields};

/// Returns a site with web traffic and `services`, 3 s after `fields` began at `start_ms`.
fn run_site(services: &[&str], start_ms: u64, fields: &str) -> TestSite {
    let mut site = TestSite::new(6);
    site.add_flow(12e6, WEB);
    for service in services {
        site.add_flow(5e4, service);
    }
    site.run_for(start_ms);
    site.add_flow(2e6, fields);
    site.run_for(3000);
    site
}

#[test]
fn implausible_packets_are_dropped_if_they_were_already_running() {
    for overrides in [
        "protocol = 'icmp'; icmp_type = 8",
        "fragment = 'later'",
        "dst_addr = '198.18.4.0/24'; protocol = 'tcp'; dst_port = 443; tcp_flags = 'S'; length = 44",
    ] {
        let flood = override_fields(RANDOM_UDP, overrides);
        let ping = override_fields(RANDOM_UDP, "protocol = 'icmp'; icmp_type = 8; length = 84");
        let site = run_site(&[&ping], 0, &flood);
        site.assert_dropped(&flood);
        site.assert_passed(&ping);
        site.assert_passed(WEB);
    }
}

#[test]
fn generated_packets_are_dropped_whether_or_not_they_began_after_other_traffic() {
    for overrides in [
        "",
        "protocol = 'gre'",
        "protocol = 'tcp'; dst_port = 443; length = 40; ttl = '230-250'",
    ] {
        let fields = override_fields(RANDOM_UDP, overrides);
        let game = override_fields(RANDOM_UDP, "dst_port = 27015");
        for start_ms in [0, 100] {
            let site = run_site(&[&game], start_ms, &fields);
            site.assert_dropped(&fields);
            site.assert_passed(&game);
        }
    }
}

#[test]
fn steady_traffic_with_only_unusual_senders_gets_no_rule() {
    for protocol in ["tcp", "udp"] {
        let fields = override_fields(
            RANDOM_UDP,
            &format!("dst_addr = '198.19.0.0/24'; protocol = '{protocol}'; dst_port = 443"),
        );
        run_site(&[], 0, &fields).assert_no_drop_rule();
        let mut site = TestSite::new(4);
        site.add_flow(
            2e6,
            &override_fields(
                &fields,
                if protocol == "tcp" {
                    "tcp_window = 512; payload_prefix = 0; ttl = 64"
                } else {
                    ""
                },
            ),
        );
        site.run_for(6000);
        site.assert_no_drop_rule();
    }
}

#[test]
fn two_victims_of_one_vector_are_not_each_others_baseline() {
    let flood = override_fields(
        RANDOM_UDP,
        "dst_addr = ['198.18.0.1', '198.18.2.1']; src_port = 123; length = 468",
    );
    run_site(&[], 0, &flood).assert_dropped(&flood);
}

#[test]
fn steady_traffic_has_no_onset_at_a_restart_during_start_up() {
    const STEADY_ACKS: &str = r#"
        dst_addr = "198.18.0.1"
        protocol = "tcp"
        dst_port = 443
        tcp_flags = "A"
        tcp_window = 0
        payload_prefix = 0
        length = "52-1500"
        ttl = "44-60""#;
    let [mut original, mut restarted] = [(); 2].map(|()| TestSite::new(3));
    original.add_flow(2e6, STEADY_ACKS);
    original.run_for(2500);
    original.assert_passed(STEADY_ACKS);
    for (old, new) in original.detectors.iter().zip(&mut restarted.detectors) {
        let bytes = old.export_baseline(original.now);
        new.import_baseline(restarted.now, &bytes).unwrap();
    }
    restarted.add_flow(2e6, STEADY_ACKS);
    restarted.run_for(4000);
    restarted.assert_passed(STEADY_ACKS);
}
