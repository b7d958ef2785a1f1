//! What a server tells its site about each reaction test that is in progress.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::plan::{MAX_STRATUM_COUNT, ProbePlan};
use super::reference::ReferenceRates;
use crate::query::merge_items;
use crate::volume::Volume;

/// The most tests that a site runs at once. Those with the lowest keys run.
pub(super) const MAX_REPORT_COUNT: usize = 16;

/// The steps of one attempt, in the order in which they replace each other.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Stage {
    /// The rules drop everything, and the site watches for a fall.
    Watching,
    /// The rules pass the sources that the plan releases.
    Probing(ProbePlan),
    /// The test has failed, and the rules drop everything.
    Failed,
    /// The rules pass everything. It replaces a failure, which one late server can report.
    Released,
}

/// The state of a test. Every server adopts the highest that its site reports.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Phase {
    pub(super) attempt: u32,
    pub(super) stage: Stage,
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stage = match self.stage {
            Stage::Watching => "watching",
            Stage::Probing(_) => "probing",
            Stage::Failed => "failed",
            Stage::Released => "released",
        };
        write!(formatter, "attempt {}, {stage}", self.attempt)
    }
}

/// The counts of the servers that are in one phase. They cover sliding windows, so a lost round
/// loses nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Counts {
    pub(super) server_count: u32,
    pub(super) reference: ReferenceRates,
    /// The rates of the sources that are dropped, and of those that are released.
    pub(super) dropped: Volume,
    pub(super) released: Volume,
    /// In a probe: the samples of each stratum, and the packets that have passed since it began.
    pub(super) strata: Vec<u32>,
    pub(super) leaked_packets: u64,
    /// In a release: the level of the server that has the lowest, for one that joins it.
    pub(super) level_percent: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Report {
    pub(super) key: u64,
    pub(super) phase: Phase,
    pub(super) counts: Counts,
}

impl Report {
    fn merge(&mut self, other: &Self) {
        match self.phase.cmp(&other.phase) {
            Ordering::Less => self.clone_from(other),
            Ordering::Greater => {}
            Ordering::Equal => {
                let (own, other) = (&mut self.counts, &other.counts);
                own.server_count = own.server_count.saturating_add(other.server_count);
                own.reference.merge(&other.reference);
                own.dropped += other.dropped;
                own.released += other.released;
                merge_items(&mut own.strata, &other.strata, |own, other| {
                    *own = own.saturating_add(*other);
                });
                own.leaked_packets = own.leaked_packets.saturating_add(other.leaked_packets);
                own.level_percent = own
                    .level_percent
                    .into_iter()
                    .chain(other.level_percent)
                    .min();
            }
        }
    }
}

/// The reports of one server, or the merge of several, in ascending order of key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReactionReports(pub(super) Vec<Report>);

impl ReactionReports {
    pub(crate) fn merge(&mut self, other: &Self) {
        for report in &other.0 {
            match self.0.binary_search_by_key(&report.key, |own| own.key) {
                Ok(index) => self.0[index].merge(report),
                Err(index) => self.0.insert(index, report.clone()),
            }
        }
        self.0.truncate(MAX_REPORT_COUNT);
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.0.len() <= MAX_REPORT_COUNT
            && self.0.is_sorted_by(|left, right| left.key < right.key)
            && self.0.iter().all(|report| {
                report.counts.strata.len() <= MAX_STRATUM_COUNT
                    && !matches!(&report.phase.stage, Stage::Probing(plan) if !plan.is_valid())
            })
    }

    pub(super) fn find_report(&self, key: u64) -> Option<&Report> {
        self.0.iter().find(|report| report.key == key)
    }
}
