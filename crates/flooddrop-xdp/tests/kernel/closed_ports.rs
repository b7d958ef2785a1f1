//! A port that gets a service without a socket while a rule drops its packets as `closed`.

use flooddrop_core::Verdict;
use flooddrop_xdp::XdpDataPlane;

use crate::connections::{send_datagrams, start_dropping};
use crate::network::{Network, bind_udp, pin_thread, wait_until};

fn has_only_verdict(network: &Network, data_plane: &XdpDataPlane, verdict: Verdict) -> bool {
    // A new flow, because address translation does not change a tracked one.
    let client = network.connect_udp("192.0.2.1:514".parse().unwrap());
    let samples = send_datagrams(data_plane, &client, b"log", 256);
    samples.iter().all(|sample| sample.verdict == verdict)
}

#[test]
#[ignore = "needs root"]
fn container_that_starts_under_a_rule_for_closed_ports_becomes_reachable() {
    for sends_replies in [true, false] {
        let network = Network::create();
        pin_thread();
        let data_plane = start_dropping("protocol=udp connection=closed");
        let has_only_verdict = |verdict| has_only_verdict(&network, &data_plane, verdict);
        wait_until(|| has_only_verdict(Verdict::Drop));

        let container = network.server.create_container("514").unwrap();
        let service = container.run_inside(|| bind_udp("10.0.0.2", 514));
        service.set_nonblocking(true).unwrap();
        let is_reachable = (0..if sends_replies { 8 } else { 64 }).any(|_| {
            if sends_replies && let Ok((_, client)) = service.recv_from(&mut [0; 8]) {
                service.send_to(b"reply", client).unwrap();
            }
            has_only_verdict(Verdict::Pass)
        });
        assert!(is_reachable, "sends_replies = {sends_replies}");
    }
}

#[test]
#[ignore = "needs root"]
fn flood_is_dropped_again_after_a_firewall_has_hidden_its_rejections() {
    let network = Network::create();
    pin_thread();
    let data_plane = start_dropping("protocol=udp connection=closed");
    let has_only_verdict = |verdict| has_only_verdict(&network, &data_plane, verdict);
    wait_until(|| has_only_verdict(Verdict::Drop));
    let commands = "nft add table ip host
         nft add chain ip host input { type filter hook input priority 0 ; policy drop ; }";
    network.server.run_commands(commands).unwrap();
    assert!((0..64).any(|_| has_only_verdict(Verdict::Pass)));
    network.server.run_command("nft flush ruleset").unwrap();
    wait_until(|| has_only_verdict(Verdict::Drop));
}
