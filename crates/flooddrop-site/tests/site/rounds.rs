use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::rank_servers;
use flooddrop_site::{ExchangeKind, RoundTrigger};
use rand::RngExt;

use crate::simulation::{ATTACK_SIZES, Simulation, get_server_id};
use crate::{EXCHANGES, assert_site_size};

#[test]
fn equal_contributors_give_equal_merges_in_every_exchange() {
    let mut summaries = BTreeMap::new();
    for exchange in EXCHANGES {
        let mut simulation = Simulation::start(exchange, 0, 1);
        (0..15).for_each(|index| simulation.start_server(index));
        simulation.sizes = ATTACK_SIZES;
        simulation.run_for(2000);
        for delivery in simulation
            .servers
            .into_iter()
            .flat_map(|server| server.deliveries)
        {
            let key = (delivery.round, delivery.summary.contributor_bits);
            summaries
                .entry(key)
                .or_insert_with(Vec::new)
                .push(delivery.summary);
        }
    }
    assert!(
        summaries
            .values()
            .all(|copies| copies.iter().all(|copy| *copy == copies[0]))
    );
    assert!(
        summaries
            .values()
            .filter(|copies| copies.len() == 15 * EXCHANGES.len())
            .count()
            >= 10
    );
}

#[test]
fn three_rounds_complete_in_time_under_faults() {
    for (kill_count, loss_fraction, limit_ms) in [(0, 0.0, 110), (20, 0.0, 250), (0, 0.1, 250)] {
        for seed in 0..20 {
            let mut simulation = Simulation::start(ExchangeKind::Combiner, 60, seed);
            simulation.loss_fraction = loss_fraction;
            let time_ms = simulation.measure_three_rounds(kill_count).as_millis();
            assert!(
                time_ms <= limit_ms,
                "{time_ms} ms with seed {seed}, {kill_count} killed, loss {loss_fraction}"
            );
        }
    }
}

#[test]
fn round_completes_when_its_20_best_candidates_crash() {
    let mut simulation = Simulation::start(ExchangeKind::Combiner, 60, 1);
    let round = simulation.servers[0].deliveries.last().unwrap().round + 1;
    for server in &rank_servers(round, (0..60).map(get_server_id))[..20] {
        simulation.servers[(server.0 - get_server_id(0).0) as usize].site = None;
    }
    simulation.run_for(220);
    for server in simulation.running_servers() {
        assert_eq!(
            (
                server.deliveries[0].round,
                server.deliveries[0].contributor_count
            ),
            (round, 40)
        );
    }
}

#[test]
fn postponement_delays_only_slow_rounds_and_ends_without_a_request() {
    let count_rounds = |deschedule_probability, postpones_rounds| {
        let mut simulation = Simulation::start(ExchangeKind::Combiner, 15, 1);
        simulation.deschedule_probability = deschedule_probability;
        for server in &mut simulation.servers {
            server.postpones_rounds = postpones_rounds;
        }
        simulation.run_for(5000);
        simulation.servers[0].deliveries.len()
    };
    assert_eq!(count_rounds(0.0, true), count_rounds(0.0, false));
    assert!((7..count_rounds(1.0, false) * 2 / 3).contains(&count_rounds(1.0, true)));
}

#[test]
fn large_results_survive_10_percent_loss() {
    let mut simulation = Simulation::start(ExchangeKind::Combiner, 60, 1);
    (simulation.sizes, simulation.loss_fraction) = (ATTACK_SIZES, 0.1);
    simulation.run_for(10_000);
    for server in &simulation.servers {
        // At 111 datagrams/s, a round of 12 fragments and their retransmissions takes 130 ms.
        assert!(server.deliveries.len() >= 77);
        assert!(
            server
                .deliveries
                .windows(2)
                .all(|pair| pair[0].round + 1 == pair[1].round)
        );
        assert!(
            server
                .deliveries
                .iter()
                .all(|delivery| delivery.contributor_count >= 56)
        );
    }
}

#[test]
fn site_recovers_from_random_faults() {
    for (seed, exchange) in (0..60).zip(EXCHANGES.into_iter().cycle()) {
        println!("seed {seed}, {exchange:?}");
        let mut simulation = Simulation::start(exchange, 10, seed);
        (simulation.loss_fraction, simulation.deschedule_probability) = (0.2, 0.1);
        for _ in 0..60 {
            let index = simulation.random.random_range(0..10);
            let duration_ms = simulation.random.random_range(0..300);
            match simulation.random.random_range(0..4) {
                0 => simulation.servers[index].site = None,
                1 => simulation.start_server(index),
                2 => simulation.servers[index].partition ^= 1,
                _ => simulation.pause_server(
                    index,
                    simulation.now + Duration::from_millis(duration_ms * 8),
                ),
            }
            simulation.run_for(duration_ms);
        }
        (simulation.loss_fraction, simulation.deschedule_probability) = (0.0, 0.0);
        for index in 0..10 {
            simulation.servers[index].partition = 0;
            simulation.pause_server(index, simulation.now);
            if simulation.servers[index].site.is_none() {
                simulation.start_server(index);
            }
        }
        simulation.run_for(2000);
        assert_site_size(&simulation.servers, 10);
    }
}

#[test]
fn only_an_onset_round_postpones_the_next_onset_round() {
    for (trigger, expected) in [(RoundTrigger::Onset, true), (RoundTrigger::Query, false)] {
        let mut simulation = Simulation::start(ExchangeKind::Combiner, 6, 1);
        while simulation.servers[0].deliveries.is_empty() || simulation.now.as_millis() < 1100 {
            simulation.run_for(1);
        }
        simulation.run_for(5);
        for server in &mut simulation.servers {
            server.postpones_rounds = true;
        }
        let now = simulation.now;
        let site = simulation.servers[0].site.as_mut().unwrap();
        assert!(site.request_round(now, trigger));
        simulation.wake_server(0);
        simulation.run_for(10);
        for server in simulation.running_servers() {
            let time = server.site.as_ref().unwrap().get_earliest_onset_time();
            let end_time = server.deliveries[0].time;
            assert_eq!(time > end_time, expected, "{trigger:?}");
            assert!(time <= end_time + Duration::from_millis(36));
        }
    }
}
