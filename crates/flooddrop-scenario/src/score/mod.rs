//! Scores a run from its records. Of the defense's code, it uses only the reference matcher.
//!
//! The first pass over the agents' records reconstructs the rule log. The second judges each server
//! against that log, and evaluates its rule sets on fresh headers of every flow.

mod automatic_rules;
mod breakdown;
mod collateral;
mod cost;
mod coverage;
mod effect;
mod host_load;
mod lapse;
mod population;
mod promise;
mod rule_set;
mod run_facts;
mod site;
mod summary;
#[cfg(test)]
mod tests;
mod threshold;
mod time_to_drop;
mod traffic;

use rayon::prelude::*;

pub use self::collateral::{CollateralKind, MIN_SCORED_FLOW_PPS};
use self::population::ReplayedHeaders;
use self::run_facts::RunFacts;
use self::site::SiteScore;
use self::time_to_drop::ScoredFlood;
pub use crate::check::PROPAGATION_DEADLINE_S;
use crate::check::latency::convert_to_ms;
use crate::check::{ReferenceLog, ReferenceLogBuilder};
use crate::file::Scenario;
use crate::record::{AgentRecord, HostRecord, Timed};
use crate::report::Report;

/// The deadline of P4.
const MITIGATION_DEADLINE_S: f64 = 3.0;

const HEADERS_PER_FLOW: usize = 20_000;
/// If a figure is near its limit, the run is scored again on up to this many times the headers.
const MAX_REFINEMENT_FACTOR: usize = 16;
/// The most headers of a refined sample, which then takes 512 MB.
const MAX_REFINED_HEADERS: usize = 8_000_000;

/// Returns the records of all processes of the agent with the given node index, oldest first.
pub type AgentRecordReader<'a> =
    dyn Fn(usize) -> anyhow::Result<Vec<Timed<AgentRecord>>> + Sync + 'a;

struct Scorer<'a> {
    facts: &'a RunFacts<'a>,
    read_agent_records: &'a AgentRecordReader<'a>,
    log: ReferenceLog,
    attacks: Vec<ScoredFlood<'a>>,
}

pub fn score_run(
    scenario: &Scenario,
    host_records: &[Timed<HostRecord>],
    read_agent_records: &AgentRecordReader,
) -> anyhow::Result<Report> {
    let facts = &RunFacts::new(scenario, host_records);
    let scorer = Scorer {
        facts,
        read_agent_records,
        log: reconstruct_log(facts, read_agent_records)?,
        attacks: scenario
            .iter_floods()
            .map(|(index, _)| ScoredFlood::new(facts, index))
            .collect(),
    };
    let mut headers_per_flow = HEADERS_PER_FLOW;
    let mut sample = ReplayedHeaders::draw(scenario, &scorer.log.definitions, headers_per_flow);
    let mut sites = scorer.score_sites(&sample)?;
    let factor = MAX_REFINEMENT_FACTOR.min(MAX_REFINED_HEADERS / sample.table.headers.len().max(1));
    if factor > 1 && sites.iter().any(SiteScore::has_figure_near_limit) {
        headers_per_flow *= factor;
        sample = ReplayedHeaders::draw(scenario, &scorer.log.definitions, headers_per_flow);
        sites = scorer.score_sites(&sample)?;
    }
    Ok(Report {
        scored_headers_per_flow: headers_per_flow,
        ..scorer.build_report(&sample, &sites)
    })
}

impl Scorer<'_> {
    fn score_sites(&self, sample: &ReplayedHeaders) -> anyhow::Result<Vec<SiteScore>> {
        let sites = 0..self.facts.scenario.topology.site_count;
        sites
            .into_par_iter()
            .map(|site| self.score_site(sample, site))
            .collect()
    }
}

fn reconstruct_log(
    facts: &RunFacts,
    read_agent_records: &AgentRecordReader,
) -> anyhow::Result<ReferenceLog> {
    let agents = facts.scenario.topology.agents();
    let agents_per_thread = agents.len().div_ceil(rayon::current_num_threads());
    let builder = agents
        .into_par_iter()
        .with_min_len(agents_per_thread / 2)
        .try_fold(ReferenceLogBuilder::default, |mut builder, node| {
            builder.add_server(&read_agent_records(node)?);
            anyhow::Ok(builder)
        })
        .try_reduce(ReferenceLogBuilder::default, |left, right| {
            Ok(left.merge_builder(right))
        })?;
    Ok(builder.build_log(facts.history.host_records))
}
