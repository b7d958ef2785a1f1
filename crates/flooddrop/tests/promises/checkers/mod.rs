//! One checker per promise. Each reads only the [`Record`].

pub(crate) mod durability;
pub(crate) mod filtering;
pub(crate) mod ordering;
pub(crate) mod timeliness;

use crate::record::Record;

pub(crate) const CONVERGENCE_LIMIT_MS: u64 = 5000;
pub(crate) const TIME_TO_DROP_LIMIT_MS: u64 = 3000;
/// The policy's `suppress_s`.
pub(crate) const SUPPRESSION_MS: u64 = 10_000;

#[derive(Debug, Default)]
pub(crate) struct Report {
    pub(crate) assertion_count: usize,
    pub(crate) violations: Vec<String>,
    /// For a promise with a time limit: the longest time after which it was still unfulfilled.
    pub(crate) max_delay_ms: Option<u64>,
}

impl Report {
    pub(crate) fn check_condition(
        &mut self,
        condition: bool,
        describe_violation: impl FnOnce() -> String,
    ) {
        self.assertion_count += 1;
        if !condition {
            self.violations.push(describe_violation());
        }
    }
}

pub(crate) type Checker = fn(&Record, &mut Report);

pub(crate) const CHECKERS: &[(&str, Checker)] = &[
    ("P1 majority", durability::check_majority),
    ("P1 durability", durability::check_durability),
    ("P1 agreement", durability::check_agreement),
    ("P2 version order", ordering::check_version_order),
    ("P2 no resurrection", ordering::check_no_resurrection),
    ("P2 suppression", ordering::check_suppression),
    ("P3 no gaps", ordering::check_no_gaps),
    ("P3 rules kept", ordering::check_rules_kept),
    ("P3 readiness", ordering::check_readiness),
    ("P3 convergence", timeliness::check_convergence),
    ("P4 time to drop", timeliness::check_time_to_drop),
    ("P5 allowlist", filtering::check_allowlist),
    ("P5 rule limit", filtering::check_rule_limit),
    ("P5 no silent loss", filtering::check_no_silent_loss),
    (
        "P5 published or refused",
        filtering::check_published_or_refused,
    ),
    ("verdicts", filtering::check_verdicts),
    ("idempotency", durability::check_idempotency),
    ("invalid input", filtering::check_invalid_input),
    ("availability", timeliness::check_availability),
    ("recovery", timeliness::check_recovery),
];

pub(crate) fn run_checker(checker: Checker, record: &Record) -> Report {
    let mut report = Report::default();
    checker(record, &mut report);
    report
}
