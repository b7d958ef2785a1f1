//! Small legitimate flows whose headers are shared together with a flood's.

use flooddrop_core::Policy;

use crate::evidence::{BOTS, build_fields};
use crate::site::{RANDOM_UDP, TestSite, override_fields};

#[test]
fn resolver_does_not_share_the_vector_of_a_flood_at_another_address() {
    let replies = "dst_addr = '198.18.8.53'; src_addr = { over = '0.0.0.0/0', count = 5000, zipf = 1.0 }; src_port = 53; length = '70-1232'";
    let resolver = override_fields(RANDOM_UDP, replies);
    for lengths in ["1300-1500", "600-1200"] {
        let flood = override_fields(
            &resolver,
            &format!("dst_addr = '198.19.77.7'; {BOTS}; length = '{lengths}'"),
        );
        let mut site = TestSite::with_web_baseline(2, Policy::default());
        site.add_flow(5e4, &resolver);
        site.run_for(8000);
        site.add_flow(2e6, &flood);
        site.run_for(1500);
        site.assert_dropped(&flood);
        site.assert_passed(&resolver);
    }
}

#[test]
fn rule_for_random_payloads_spares_a_handshake_that_only_one_server_has_sampled() {
    let game = "protocol = 'udp'; dst_addr = '198.18.30.3'; dst_port = 19132; length = { choice = ['45-400', '1000-1400'], weights = [99, 1] }; payload_prefix = '0x84000000-0x84ffffff'; src_addr = { over = '32.0.0.0/3', count = 2000 }";
    let handshake = "length = 1492; payload_prefix = 0x0500ffff";
    let flood = build_fields(&[
        game,
        BOTS,
        "length = '540-750'; payload_prefix = '0-0xffffffff'",
    ]);
    for server in 0..2 {
        let mut site = TestSite::new(2);
        site.add_flow(6e5, &build_fields(&[game]));
        site.add_flow(2e3, &build_fields(&[game, handshake])).server = Some(server);
        site.run_for(6000);
        site.add_flow(4e6, &flood);
        site.run_for(1000);
        site.assert_dropped(&flood);
        site.assert_passed(&build_fields(&[game, handshake, "length = 576"]));
    }
}

#[test]
#[should_panic(expected = "is dropped by")]
fn known_bug_rule_spares_a_flow_without_samples() {
    let service = override_fields(RANDOM_UDP, "dst_port = 51820");
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    site.add_flow(20.0, &service);
    site.run_for(2000);
    site.add_flow(3e6, RANDOM_UDP);
    site.run_for(1000);
    site.assert_passed(&service);
}
