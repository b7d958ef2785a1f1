use std::time::Duration;

use flooddrop_site::ExchangeKind;

use crate::simulation::{ATTACK_SIZES, IDLE_SIZES, Simulation};

/// The limits, in datagrams per second and server.
pub(crate) const IDLE_LIMIT: usize = 60;
pub(crate) const ATTACK_LIMIT: usize = 150;

fn request_rounds_forever(simulation: &mut Simulation) {
    for server in &mut simulation.servers {
        server.extra_round_count = usize::MAX;
    }
}

#[test]
fn idle_chatter_per_server_is_flat() {
    let [small, large] = [15, 240].map(|server_count| {
        Simulation::start(ExchangeKind::Combiner, server_count, 1).measure_chatter() / server_count
    });
    assert!(
        large <= IDLE_LIMIT && large * 10 <= small * 11,
        "{small}/s and {large}/s"
    );
}

#[test]
fn extra_rounds_stay_within_the_limit() {
    for sizes in [IDLE_SIZES, ATTACK_SIZES] {
        let mut simulation = Simulation::start(ExchangeKind::Combiner, 60, 1);
        simulation.sizes = sizes;
        request_rounds_forever(&mut simulation);
        let chatter = simulation.measure_chatter();
        assert!(chatter <= 60 * ATTACK_LIMIT, "{chatter}/s with {sizes:?}");
    }
}

#[test]
fn descheduling_does_not_cause_a_storm() {
    for (sizes, limit) in [(IDLE_SIZES, IDLE_LIMIT), (ATTACK_SIZES, ATTACK_LIMIT)] {
        for deschedule_probability in [0.1, 0.5, 1.0] {
            let mut simulation = Simulation::start(ExchangeKind::Combiner, 60, 1);
            (simulation.sizes, simulation.deschedule_probability) = (sizes, deschedule_probability);
            let chatter = simulation.measure_chatter();
            assert!(
                chatter <= 60 * limit,
                "{chatter}/s with probability {deschedule_probability}"
            );
            assert!(
                simulation
                    .running_servers()
                    .all(|server| server.deliveries.len() >= 70)
            );
        }
    }
}

#[test]
fn stall_of_the_whole_machine_does_not_cause_a_storm() {
    let mut simulation = Simulation::start(ExchangeKind::Combiner, 60, 1);
    let mut datagram_count = 0;
    for _ in 0..100 {
        let resume_time = simulation.now + Duration::from_micros(99_900);
        (0..60).for_each(|index| simulation.pause_server(index, resume_time));
        simulation.run_for(100);
        datagram_count += simulation
            .servers
            .iter()
            .map(|server| server.datagrams_sent)
            .sum::<usize>();
    }
    assert!(
        datagram_count / 10 <= 60 * IDLE_LIMIT,
        "{datagram_count} datagrams in 10 s"
    );
}

#[test]
fn shared_wake_ups_start_the_rounds_of_a_quiet_site_without_solicitations() {
    let mut simulation = Simulation::start(ExchangeKind::Combiner, 60, 1);
    for server in &mut simulation.servers {
        server.site.as_mut().unwrap().set_quiet(true);
    }
    let mut counts = Vec::new();
    for _ in 0..30 {
        // The relay reaches the last server 2 ms after the first.
        let mut datagram_count = 0;
        for (indexes, duration_ms) in [(0..20, 1), (20..40, 1), (40..60, 5), (0..0, 93)] {
            indexes.for_each(|index| simulation.wake_server(index));
            simulation.run_for(duration_ms);
            let sent_counts = simulation.servers.iter().map(|it| it.datagrams_sent);
            match duration_ms {
                93 => counts.push((datagram_count, sent_counts.sum::<usize>())),
                _ => datagram_count += sent_counts.sum::<usize>(),
            }
        }
    }
    for pair in counts[10..].chunks(2) {
        let expected = [(0, 0), (2 * 59, 0)];
        assert!(expected.iter().all(|it| pair.contains(it)), "{counts:?}");
    }
}
