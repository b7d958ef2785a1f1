//! Paths that silently drop packets above some size.

use flooddrop_site::{DatagramSize, ExchangeKind};

use crate::assert_site_size;
use crate::chatter::{ATTACK_LIMIT, IDLE_LIMIT};
use crate::simulation::{Simulation, SummarySizes};

/// Restarts the first `affected_count` of 60 servers behind `mtu`.
fn start_site(mtu: usize, affected_count: usize, seed: u64) -> Simulation {
    let mut simulation = Simulation::start(ExchangeKind::Combiner, 60, seed);
    for index in 0..affected_count {
        simulation.servers[index].mtu = Some(mtu);
        simulation.start_server(index);
    }
    simulation.run_for(2000);
    simulation
}

#[test]
fn every_server_takes_part_in_rounds_at_any_mtu() {
    for (seed, mtu) in (0..).zip([1280, 1000, 576]) {
        for affected_count in [1, 20, 60] {
            let mut simulation = start_site(mtu, affected_count, seed);
            assert_site_size(&simulation.servers, 60);
            let time_ms = simulation.measure_three_rounds(0).as_millis();
            println!("MTU {mtu} at {affected_count} servers: three rounds in {time_ms} ms");
            assert!(time_ms <= 250);
        }
    }
}

#[test]
fn rounds_complete_when_the_mtu_drops_as_an_attack_starts() {
    for seed in 0..10 {
        let mut simulation = start_site(576, 0, seed);
        for server in &mut simulation.servers {
            server.mtu = Some(576);
        }
        let time_ms = simulation.measure_three_rounds(0).as_millis();
        println!("seed {seed}: three rounds in {time_ms} ms");
        assert!(time_ms <= 250);
    }
}

#[test]
fn chatter_stays_within_its_limits_at_any_mtu() {
    // The sizes of the detector's summaries at a site of 60 servers, idle and under attack.
    for (contribution_bytes, merged_bytes, limit) in
        [(700, 1100, IDLE_LIMIT), (1500, 7000, ATTACK_LIMIT)]
    {
        for (mtu, affected_count) in [(1280, 60), (576, 60), (576, 20)] {
            let mut simulation = start_site(mtu, affected_count, 1);
            simulation.sizes = SummarySizes {
                contribution_bytes,
                merged_bytes,
            };
            // This includes a return to full datagrams.
            let chatter = (0..6).map(|_| simulation.measure_chatter()).max().unwrap();
            println!("MTU {mtu} at {affected_count} servers, {merged_bytes} B: {chatter}/s");
            assert!(chatter <= 60 * limit);
        }
    }
}

#[test]
fn mesh_has_a_complete_round_in_every_second_at_any_mtu() {
    for (seed, (mtu, affected_count)) in (0..).zip([(1000, 6), (576, 1), (576, 6)]) {
        let mut simulation = Simulation::start(ExchangeKind::Mesh, 6, seed);
        simulation.sizes = SummarySizes {
            contribution_bytes: 1500,
            merged_bytes: 7000,
        };
        for server in &mut simulation.servers[..affected_count] {
            server.mtu = Some(mtu);
        }
        // This includes a return to full datagrams.
        for second in 0..60 {
            for server in &mut simulation.servers {
                server.deliveries.clear();
            }
            simulation.run_for(1000);
            for server in &simulation.servers {
                let mut deliveries = server.deliveries.iter();
                assert!(
                    deliveries.any(|delivery| delivery.contributor_count == 6),
                    "MTU {mtu} at {affected_count} servers, second {second}"
                );
            }
        }
    }
}

#[test]
fn loss_at_full_receive_queues_is_not_taken_for_a_small_mtu() {
    let mut simulation = Simulation::start(ExchangeKind::Combiner, 12, 1);
    simulation.run_for(2000);
    (simulation.sizes, simulation.loss_fraction) = (
        SummarySizes {
            contribution_bytes: 2000,
            merged_bytes: 6000,
        },
        0.5,
    );
    for site in (simulation.servers.iter_mut()).filter_map(|server| server.site.as_mut()) {
        site.set_receive_loss(simulation.now, 0.85);
    }
    for _ in 0..20 {
        simulation.run_for(500);
        for server in &simulation.servers {
            let size = server.site.as_ref().unwrap().datagram_size();
            assert_eq!(size, DatagramSize::Full);
        }
    }
}

#[test]
fn descheduled_servers_detect_a_small_mtu() {
    let mut simulation = Simulation::start(ExchangeKind::Combiner, 60, 1);
    simulation.sizes = SummarySizes {
        contribution_bytes: 1500,
        merged_bytes: 7000,
    };
    simulation.deschedule_probability = 1.0;
    simulation.run_for(2000);
    for server in &mut simulation.servers {
        server.mtu = Some(576);
    }
    simulation.run_for(10_000);
    let sites = simulation.servers.iter().filter_map(|it| it.site.as_ref());
    let small_count = (sites.filter(|site| site.datagram_size() == DatagramSize::Small)).count();
    assert!(small_count >= 50, "{small_count} of 60 servers");
}
