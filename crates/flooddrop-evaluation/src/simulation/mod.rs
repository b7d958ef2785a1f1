//! Runs a scenario in virtual time.
//!
//! The detectors, their summaries and the filters are the product's. The site exchange, the repair of
//! local rules and the log are models with fixed delays, so times from here are not measurements of
//! a real fleet. The detectors receive only sampled headers, never a flow's label.

mod rules;
mod server;
mod site;
mod traffic;

use anyhow::Result;
use flooddrop_core::SiteId;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus as Random;

use self::rules::Log;
use self::site::Site;
use crate::Scenario;
use crate::record::Record;

/// Receives one line of text per event.
pub type Trace<'a> = &'a mut dyn FnMut(std::fmt::Arguments);

pub(crate) fn run_scenario(scenario: &Scenario, trace: Trace) -> Result<Record> {
    let mut random = rand::rngs::StdRng::seed_from_u64(scenario.seed);
    let build_site = |number| Site::new(scenario, SiteId(number), Random::from_rng(&mut random));
    let mut sites: Vec<_> = (0..).take(scenario.fleet.sites).map(build_site).collect();
    let mut log = Log::new(scenario);
    let mut time_s = 0.0;
    while time_s < scenario.duration_s {
        log.advance_time(time_s);
        for site in &mut sites {
            site.advance_time(time_s, &mut log, trace)?;
        }
        let next_s = log
            .get_next_commit_s()
            .min(scenario.get_next_fault_s(time_s));
        time_s = sites
            .iter()
            .map(Site::get_next_event_s)
            .fold(next_s, f64::min);
    }
    Ok(Record {
        rule_count: sites.iter().map(|site| site.rule_count).sum(),
        sites: sites.into_iter().map(|site| site.snapshots).collect(),
    })
}
