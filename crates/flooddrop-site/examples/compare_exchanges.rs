//! Compares the exchanges in virtual time: chatter by site size, and the time for three rounds
//! under faults. Prints Markdown tables. The mesh takes ten minutes, so it needs `--mesh`.

#[expect(dead_code, reason = "the tests use the rest of the simulation")]
#[path = "../tests/site/simulation.rs"]
mod simulation;

use flooddrop_site::ExchangeKind;
use simulation::{ATTACK_SIZES, Simulation};

const EXCHANGES: [ExchangeKind; 3] = [
    ExchangeKind::Mesh,
    ExchangeKind::Combiner,
    ExchangeKind::DualCombiner,
];
const TRIAL_COUNT: u64 = 100;

fn print_chatter(exchange: ExchangeKind, server_count: usize) {
    let mut simulation = Simulation::start(exchange, server_count, 1);
    let idle = simulation.measure_chatter();
    simulation.sizes = ATTACK_SIZES;
    for server in &mut simulation.servers {
        server.extra_round_count = usize::MAX;
    }
    let attack = simulation.measure_chatter();
    simulation.loss_fraction = 0.1;
    let lossy = simulation.measure_chatter();
    (simulation.loss_fraction, simulation.deschedule_probability) = (0.0, 0.1);
    let descheduled = simulation.measure_chatter();
    println!("| {exchange:?} | {server_count} | {idle} | {attack} | {lossy} | {descheduled} |");
}

fn print_latency(exchange: ExchangeKind) {
    print!("| {exchange:?} |");
    let faults = [
        (0, 0.0, 0.0),
        (20, 0.0, 0.0),
        (0, 0.1, 0.0),
        (20, 0.1, 0.0),
        (0, 0.0, 0.1),
    ];
    for (kill_count, loss_fraction, deschedule_probability) in faults {
        let measure_trial = |seed| {
            let mut simulation = Simulation::start(exchange, 60, seed);
            simulation.loss_fraction = loss_fraction;
            simulation.deschedule_probability = deschedule_probability;
            simulation.measure_three_rounds(kill_count).as_millis()
        };
        let mut times_ms: Vec<_> = (0..TRIAL_COUNT).map(measure_trial).collect();
        times_ms.sort_unstable();
        print!(
            " {} / {} |",
            times_ms[times_ms.len() / 2],
            times_ms[times_ms.len() - 1]
        );
    }
    println!();
}

fn main() {
    let has_mesh = std::env::args().any(|argument| argument == "--mesh");
    let exchanges = EXCHANGES
        .into_iter()
        .filter(|&exchange| has_mesh || exchange != ExchangeKind::Mesh);
    println!("Three rounds at the slowest of 60 servers, ms, median / worst of {TRIAL_COUNT}\n");
    println!("| exchange | no fault | 20 killed | 10% loss | both | descheduling |");
    println!("| --- | --- | --- | --- | --- | --- |");
    exchanges.clone().for_each(print_latency);
    println!("\nDatagrams/s per site\n");
    println!("| exchange | servers | idle | attack | with 10% loss | with descheduling |");
    println!("| --- | --- | --- | --- | --- | --- |");
    for exchange in exchanges {
        for server_count in [15, 30, 60, 120, 240] {
            print_chatter(exchange, server_count);
        }
    }
}
