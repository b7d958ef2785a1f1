//! Workers that classify while the rules change.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;

use flooddrop_core::{Action, FilterChange, RuleId, Verdict};
use flooddrop_filter::{Filter, WorkerConfig};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::model::{Generator, ReferenceFilter, build_header, generate_changes, parse_upsert};
use crate::reference::create_workers;
use crate::{classify_headers, count_passed};

#[test]
fn each_chunk_sees_one_whole_revision_that_was_current_during_the_call() {
    const REVISION_COUNT: usize = 300;
    for seed in 0..4 {
        let (mut generator, mut reference) = (Generator::new(seed), ReferenceFilter::default());
        let (mut batches, mut headers) = (Vec::new(), Vec::new());
        for index in 0..REVISION_COUNT {
            batches.push(generate_changes(&mut generator, 120));
            reference.apply_changes(&batches[index]);
            headers.extend(reference.generate_headers(&mut generator, usize::MAX, 4));
        }
        let mut reference = ReferenceFilter::default();
        let mut expected = vec![vec![Verdict::Pass; headers.len()]];
        for changes in &batches {
            reference.apply_changes(changes);
            expected.push(
                headers
                    .iter()
                    .map(|header| reference.get_verdict(header))
                    .collect(),
            );
        }
        let (filter, applied_count, started_count) =
            (Filter::new(), AtomicUsize::new(0), AtomicUsize::new(0));
        let run_worker = |mut worker| loop {
            started_count.fetch_add(1, SeqCst);
            let first = applied_count.load(SeqCst);
            let verdicts = classify_headers(&mut worker, &headers);
            let last = REVISION_COUNT.min(applied_count.load(SeqCst) + 1);
            for (index, chunk) in verdicts.chunks(256).enumerate() {
                let is_expected = expected[first..=last]
                    .iter()
                    .any(|revision| revision[256 * index..].starts_with(chunk));
                assert!(
                    is_expected,
                    "seed {seed}: chunk {index}, revisions {first} to {last}"
                );
            }
            if first == REVISION_COUNT {
                break;
            }
        };
        thread::scope(|scope| {
            let threads: Vec<_> = create_workers(&filter)
                .into_iter()
                .map(|worker| scope.spawn(|| run_worker(worker)))
                .collect();
            for changes in &batches {
                while started_count.swap(0, SeqCst) == 0 && !threads[0].is_finished() {
                    thread::yield_now();
                }
                filter.apply(changes);
                applied_count.fetch_add(1, SeqCst);
            }
        });
    }
}

/// Rows and buckets are written in place, next to those that workers read. A torn or reused one
/// shows as a sample whose rule does not match its packet, or as a change of a stable verdict.
#[test]
fn workers_see_no_partial_write_while_slots_and_buckets_are_reused() {
    const PORT_COUNT: u16 = 1024;
    const BATCH_COUNT: u64 = 3000;
    let build_rule = |id: u64, action| {
        let port = id % u64::from(PORT_COUNT);
        // An inexact payload range needs an extension.
        let payload = ["", "payload_prefix=0-70000"][usize::from(id.is_multiple_of(3))];
        parse_upsert(id, &format!("dst_port={port} {payload}"), action)
    };
    let is_allowed = |port: u16| port.is_multiple_of(16);
    let headers: Vec<_> = (0..PORT_COUNT).map(build_header).collect();
    let filter = Filter::new();
    // Each port always has a drop rule, whose ID is the port plus a multiple of `PORT_COUNT`.
    let mut ids: Vec<_> = (0..PORT_COUNT).map(u64::from).collect();
    let allowed_ports = (0..PORT_COUNT).filter(|port| is_allowed(*port));
    filter.apply(allowed_ports.map(|port| build_rule(1 << 40 | u64::from(port), Action::Allow)));
    filter.apply(ids.iter().map(|id| build_rule(*id, Action::Drop)));
    let (is_finished, pass_count) = (AtomicBool::new(false), AtomicUsize::new(0));
    let run_worker = || {
        let mut worker = filter.create_worker(WorkerConfig {
            sample_rate: 1,
            packet_weight: 1,
        });
        let (mut verdicts, mut samples) = (vec![Verdict::Pass; headers.len()], Vec::new());
        while !is_finished.load(SeqCst) {
            worker.classify(&headers, &mut verdicts, &mut samples);
            for (port, verdict) in (0..).zip(&verdicts) {
                assert_eq!(*verdict == Verdict::Pass, is_allowed(port), "port {port}");
            }
            for sample in samples.drain(..) {
                let rule_port = sample.rule.unwrap().number() % u64::from(PORT_COUNT);
                assert_eq!(rule_port, u64::from(sample.header.dst_port));
            }
            pass_count.fetch_add(1, SeqCst);
        }
    };
    thread::scope(|scope| {
        let threads = [(); 3].map(|()| scope.spawn(run_worker));
        let mut random = SmallRng::seed_from_u64(1);
        let mut draw_changes = |count| {
            let replace_rule = |_| {
                let id = &mut ids[random.random_range(0..PORT_COUNT.into())];
                let removal = FilterChange::Remove(RuleId::Global(*id));
                *id += u64::from(PORT_COUNT);
                [removal, build_rule(*id, Action::Drop)]
            };
            (0..count).flat_map(replace_rule).collect::<Vec<_>>()
        };
        for index in 0..BATCH_COUNT {
            // Lets the workers overlap the writes on a machine with few cores too.
            while index % 64 == 0 && pass_count.swap(0, SeqCst) == 0 && !threads[0].is_finished() {
                thread::yield_now();
            }
            if index % 16 == 0 {
                // A second writer of the same pages and segments, whose result is discarded.
                let changes = (0..64).map(|offset| build_rule(1 << 41 | offset, Action::Allow));
                scope.spawn(|| drop(filter.prepare_changes(changes)));
            }
            filter.apply(draw_changes(1 + index % 12));
        }
        is_finished.store(true, SeqCst);
    });
}

#[test]
fn readers_proceed_on_the_old_rules_while_a_batch_is_being_applied() {
    let filter = Filter::new();
    let mut worker = filter.create_worker(WorkerConfig::default());
    let header = build_header(53);
    filter.apply((0..3).map(|id| {
        assert_eq!(count_passed(&mut worker, &[header]), 1);
        assert_eq!(filter.classify(&[header]), [Verdict::Pass]);
        assert_eq!(filter.classify_sample(&header, 1).unwrap().rule, None);
        assert_eq!(filter.get_totals().passed.packets, 2 * (id + 1));
        parse_upsert(id, "dst_port=53", Action::Drop)
    }));
    assert_eq!(count_passed(&mut worker, &[header]), 0);
}
