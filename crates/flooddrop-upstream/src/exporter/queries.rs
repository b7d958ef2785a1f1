//! Read-only views of an exporter.

use std::collections::BTreeSet;

use flooddrop_bgp::Route;
use flooddrop_core::{MonotonicTime, Revision};

use super::Exporter;
use crate::speakers::SpeakerReport;
use crate::{RouteReport, UpstreamReport};

impl Exporter {
    /// Returns whether this server should hold sessions with the site's routers.
    pub const fn is_speaker(&self) -> bool {
        self.speakers.is_speaker
    }

    /// Returns the last round that this server has merged.
    pub const fn round(&self) -> u64 {
        self.round
    }

    /// Returns whether the site receives nearly as much as its uplink can carry.
    pub const fn is_uplink_full(&self) -> bool {
        self.is_uplink_full
    }

    /// Returns the routes that a speaker announces outside a dry run, and their version.
    pub const fn get_routes(&self) -> (u64, &BTreeSet<Route>) {
        (self.table.version, &self.table.routes)
    }

    /// Returns the last revision up to `revision` whose allowlist every route respects. Those of a
    /// silent speaker count until its routers' hold time has ended.
    pub fn get_confirmed_revision(&self, revision: Revision) -> Revision {
        // A speaker may have announced the latest routes since its report.
        let may_have_routes = |report: &SpeakerReport| {
            report.has_routes || report.peer_mask != 0 && !self.table.routes.is_empty()
        };
        self.speakers
            .iter_all_reports()
            .filter(|report| !self.config.is_dry_run && may_have_routes(report))
            .map(|report| report.revision)
            .filter(|announced| *announced < self.exclusion_revision)
            .fold(revision, Revision::min)
    }

    /// Returns whether `revision` may have changed the allowlist, and a router may have older routes.
    pub fn is_awaiting_routers(&self, revision: Revision) -> bool {
        revision <= self.exclusion_revision && self.get_confirmed_revision(revision) < revision
    }

    /// Returns the state of the uplink, the routes and the speakers.
    pub fn build_report(&self, now: MonotonicTime) -> UpstreamReport {
        let find_export = |key| self.plan.exports.iter().find(|export| export.key == key);
        let routes = self.table.ranked.iter().filter_map(|route| {
            let state = self.states.get(&route.export)?;
            Some(RouteReport {
                matcher: route.matcher.clone(),
                limit_bps: route.limit_bps,
                rule: find_export(route.export)?.rule.clone(),
                arriving_bps: state.arriving_bps,
                age: now - state.start_time,
            })
        });
        let blackholes = self.table.routes.iter().filter_map(|route| match route {
            Route::Blackhole(address) => Some(*address),
            Route::FlowSpec { .. } => None,
        });
        let untranslated = (self.plan.exports.iter())
            .filter_map(|export| Some((&export.rule, self.table.find_refusal(export.key)?)));
        let deferred = (self.deferred_rules.values())
            .filter_map(|deferred| Some((&deferred.rule, deferred.refusal.as_ref()?)));
        let refusals = untranslated.chain(deferred);
        let speakers = self.speakers.iter_reports(now);
        UpstreamReport {
            received_bps: self.link.mean_bps,
            is_uplink_full: self.is_uplink_full,
            routes: routes.collect(),
            blackholes: blackholes.collect(),
            refusals: refusals
                .map(|(rule, refusal)| (rule.clone(), refusal.clone()))
                .collect(),
            speakers: speakers
                .map(|(server, report)| (server, report.peer_mask))
                .collect(),
            candidates: self.speakers.list_candidates(),
        }
    }
}
