//! Prints the CPU time that the state machine and a subscriber spend on 100,000 rules and their
//! churn: `cargo run --release -p flooddrop-log --example apply_cost`.

use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{Action, Author, RuleId, ValueError};
use flooddrop_log::{Command, Genesis, LogState, Operation, RuleSpec, StateMachine, Submission};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

const LIVE_RULE_COUNT: u32 = 100_000;
const BATCH_COUNT: u32 = 1000;
/// 100 ms of 3,000 operations a second.
const BATCH_LENGTH: u32 = 300;
/// Enough copies of the state that none stays in the cache, as on a server that does other work.
const COLD_SUBSCRIBER_COUNT: u32 = 32;

fn measure_cpu_time<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let read_clock =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start = read_clock();
    let result = work();
    *total += read_clock().saturating_sub(start);
    result
}

fn print_cpu_time<T>(name: &str, divisor: u32, work: impl FnOnce() -> T) -> T {
    let mut total = Duration::ZERO;
    let result = measure_cpu_time(&mut total, work);
    println!("{name}: {:?}", total / divisor);
    result
}

fn generate_spec(random: &mut SmallRng) -> Result<RuleSpec, ValueError> {
    let (subnet, host, port): (u8, u8, u16) = random.random();
    let text =
        format!("dst_addr=198.18.{subnet}.{host} protocol=udp src_port={port} length=400-1500");
    Ok(RuleSpec::new(Action::Drop, text.parse()?))
}

fn run_churn(
    machine: &mut StateMachine,
    random: &mut SmallRng,
) -> Result<Vec<Bytes>, Box<dyn Error>> {
    let mut ids: Vec<_> = (1..=LIVE_RULE_COUNT.into()).map(RuleId::Global).collect();
    let (mut records, mut total) = (Vec::new(), Duration::ZERO);
    for batch_index in 0..BATCH_COUNT {
        let mut command = Command {
            time_ms: machine.state().time_ms() + 100,
            ..Command::default()
        };
        for index in 0..BATCH_LENGTH {
            let (spec, id_index) = (generate_spec(random)?, random.random_range(0..ids.len()));
            let operation = match index % 3 {
                0 => Operation::Withdraw(ids.swap_remove(id_index)),
                1 => Operation::Update(ids.swap_remove(id_index), spec),
                _ => Operation::Create(spec),
            };
            let request_id = (batch_index * BATCH_LENGTH + index).into();
            command.submissions.push(Submission::new(
                request_id,
                Author::default(),
                machine.state(),
                &operation,
            ));
        }
        let applied = measure_cpu_time(&mut total, || machine.apply(&command));
        for reply in applied.replies {
            ids.extend(
                reply?
                    .rule
                    .map(|(id, _)| id)
                    .filter(|id| machine.state().rules().get(*id).is_some()),
            );
        }
        records.extend(applied.record);
    }
    println!(
        "replica, per operation: {:?}",
        total / (BATCH_COUNT * BATCH_LENGTH)
    );
    Ok(records)
}

fn main() -> Result<(), Box<dyn Error>> {
    let (mut machine, mut subscriber, mut random) = (
        StateMachine::default(),
        LogState::default(),
        SmallRng::seed_from_u64(1),
    );
    let rules = (0..LIVE_RULE_COUNT)
        .map(|_| generate_spec(&mut random))
        .collect::<Result<_, _>>()?;
    let policy = flooddrop_core::Policy {
        rule_limit: 2 * LIVE_RULE_COUNT,
        ..Default::default()
    }
    .into();
    let command = Command {
        time_ms: 1_800_000_000_000,
        genesis: Some(Genesis {
            log_id: 1,
            policy,
            rules,
        }),
        ..Command::default()
    };
    print_cpu_time("replica, create all rules", 1, || machine.apply(&command));
    let snapshot = print_cpu_time("encode a snapshot", 1, || machine.state().encode_snapshot());
    print_cpu_time("subscriber, apply a snapshot", 1, || {
        subscriber.apply_record(&snapshot)
    })?;
    let records = run_churn(&mut machine, &mut random)?;
    let mut cold_subscribers = vec![LogState::default(); COLD_SUBSCRIBER_COUNT as usize];
    let mut apply_to_all = |record| {
        let mut subscribers = cold_subscribers.iter_mut();
        subscribers.try_for_each(|subscriber| subscriber.apply_record(record).map(drop))
    };
    apply_to_all(&snapshot)?;
    print_cpu_time(
        "subscriber with cold caches, per operation",
        BATCH_COUNT * BATCH_LENGTH * COLD_SUBSCRIBER_COUNT,
        || records.iter().try_for_each(apply_to_all),
    )?;
    print_cpu_time(
        "subscriber, per operation",
        BATCH_COUNT * BATCH_LENGTH,
        || {
            records
                .iter()
                .try_for_each(|record| subscriber.apply_record(record).map(drop))
        },
    )?;
    assert!(subscriber == *machine.state());
    print_cpu_time("replica, copy the state machine", 1, || {
        machine.build_snapshot()
    });
    let stream_bytes: usize = records.iter().map(Bytes::len).sum();
    println!(
        "snapshot: {} bytes; stream: {} bytes per operation",
        snapshot.len(),
        stream_bytes / (BATCH_COUNT * BATCH_LENGTH) as usize
    );
    Ok(())
}
