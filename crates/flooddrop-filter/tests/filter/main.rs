//! Tests of the filter through its public API.

mod concurrency;
mod counting;
mod duplicates;
mod fragments;
mod frames;
#[path = "../model/mod.rs"]
mod model;
mod payloads;
mod reference;

use flooddrop_core::{PacketHeader, Verdict};
use flooddrop_filter::Worker;

fn classify_headers(worker: &mut Worker, headers: &[PacketHeader]) -> Vec<Verdict> {
    let mut verdicts = vec![Verdict::Drop; headers.len()];
    worker.classify(headers, &mut verdicts, &mut Vec::new());
    verdicts
}

fn count_passed(worker: &mut Worker, headers: &[PacketHeader]) -> usize {
    classify_headers(worker, headers)
        .into_iter()
        .filter(|verdict| *verdict == Verdict::Pass)
        .count()
}
