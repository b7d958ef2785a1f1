//! Suites with several threads: a writer beside a worker, and many workers. They use wall time.

use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use flooddrop_core::{FilterChange, PacketHeader, Verdict};
use flooddrop_filter::{Filter, WorkerConfig};

use crate::Options;
use crate::measure::{BATCH_LENGTH, Report, Series, compute_mpps, get_name};
use crate::rules::{RuleSet, Shape};
use crate::single_core::CHANGE_BATCH_LENGTH;
use crate::traces::Trace;

const RUN_TIME: Duration = Duration::from_millis(400);
/// 3,000 changes/s.
const CHANGES_PER_RUN: usize = 1200;

/// Runs `thread_count` consumers of batches for [`RUN_TIME`], each from another offset of `headers`,
/// and returns their total rate in Mpps.
fn run_threads<C: FnMut(&[PacketHeader])>(
    headers: &[PacketHeader],
    thread_count: usize,
    create_consumer: impl Fn() -> C + Sync,
) -> f64 {
    let barrier = Barrier::new(thread_count);
    let run_thread = |thread_index: usize| {
        let mut consume = create_consumer();
        let offset = headers.len() / BATCH_LENGTH * thread_index / thread_count;
        let mut batches = headers.chunks(BATCH_LENGTH).cycle().skip(offset);
        barrier.wait();
        let (start, mut packet_count) = (Instant::now(), 0);
        while start.elapsed() < RUN_TIME {
            for batch in batches.by_ref().take(64) {
                consume(batch);
                packet_count += batch.len();
            }
        }
        compute_mpps(packet_count, start.elapsed())
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count)
            .map(|index| scope.spawn(move || run_thread(index)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a worker panicked"))
            .sum()
    })
}

fn run_workers(filter: &Filter, headers: &[PacketHeader], worker_count: usize) -> f64 {
    run_threads(headers, worker_count, || {
        let mut worker = filter.create_worker(WorkerConfig::default());
        let (mut verdicts, mut samples) = ([Verdict::Pass; BATCH_LENGTH], Vec::new());
        move |batch: &[PacketHeader]| {
            samples.clear();
            worker.classify(batch, &mut verdicts[..batch.len()], &mut samples);
        }
    })
}

/// Spreads `changes` over [`RUN_TIME`], and returns the microseconds that each batch took.
fn apply_paced_changes(filter: &Filter, changes: &[FilterChange], batch_length: usize) -> Vec<f64> {
    let interval = RUN_TIME.mul_f64(batch_length as f64 / changes.len() as f64);
    let mut deadline = Instant::now();
    let apply_batch = |batch| {
        thread::sleep(deadline.saturating_duration_since(Instant::now()));
        deadline += interval;
        let start = Instant::now();
        filter.apply(batch);
        start.elapsed().as_secs_f64() * 1e6
    };
    changes.chunks(batch_length).map(apply_batch).collect()
}

pub(crate) fn measure_churn(options: &Options, report: &mut Report) {
    for batch_length in [1, CHANGE_BATCH_LENGTH] {
        let mut latencies_us = Vec::new();
        for trace in Trace::value_variants() {
            let mut rule_set =
                RuleSet::generate(Shape::Mixed, options.get_max_rule_count(), options.seed);
            let filter = rule_set.build_filter();
            let losses = (0..options.repeat_count).map(|_| {
                let headers = rule_set.generate_trace(*trace, options.get_short_header_count());
                let changes = rule_set.generate_changes(CHANGES_PER_RUN);
                let static_rate = run_workers(&filter, &headers, 1);
                let churn_rate = thread::scope(|scope| {
                    scope.spawn(|| {
                        latencies_us.extend(apply_paced_changes(&filter, &changes, batch_length));
                    });
                    run_workers(&filter, &headers, 1)
                });
                100.0 * (1.0 - churn_rate / static_rate)
            });
            report.add_result(
                &format!("{}_churn_loss_batch_of_{batch_length}", get_name(trace)),
                "%",
                losses,
            );
        }
        let latency = Series::from_iter(latencies_us);
        for (name, per_mille) in [("p50", 500), ("p99", 990), ("p999", 999), ("max", 1000)] {
            report.add_result(
                &format!("update_{name}_churn_batch_of_{batch_length}"),
                "us",
                [latency.get_quantile(per_mille)],
            );
        }
    }
}

pub(crate) fn measure_scaling(options: &Options, report: &mut Report) {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let worker_counts = [1, 2, 4, 8]
        .into_iter()
        .filter(|count| *count <= core_count);
    let mut rule_set = RuleSet::generate(Shape::Mixed, options.get_max_rule_count(), options.seed);
    let (filter, mut headers) = (rule_set.build_filter(), Vec::new());
    for trace in Trace::value_variants() {
        headers = rule_set.generate_trace(*trace, options.header_count);
        for worker_count in worker_counts.clone() {
            let rates =
                (0..options.repeat_count).map(|_| run_workers(&filter, &headers, worker_count));
            report.add_result(
                &format!("{}_{worker_count}_workers", get_name(trace)),
                "Mpps",
                rates,
            );
        }
    }
    let read_batch = |batch: &[PacketHeader]| {
        std::hint::black_box(
            batch
                .iter()
                .map(|header| u32::from(header.length))
                .sum::<u32>(),
        );
    };
    for thread_count in worker_counts {
        let rates =
            (0..options.repeat_count).map(|_| run_threads(&headers, thread_count, || read_batch));
        report.add_result(
            &format!("read_only_roofline_{thread_count}_threads"),
            "Mpps",
            rates,
        );
    }
}
