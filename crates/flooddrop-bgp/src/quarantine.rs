//! Finds and withholds the route that makes a router reset the session.
//!
//! An UPDATE error does not say which route caused it, and the reset removes all of them. If
//! several routes were new, the next session announces those suspects one at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flooddrop_core::MonotonicTime;

use crate::route::{RouteKey, RouteTable};

/// How long after acknowledging an UPDATE a router is assumed to report an error in it.
pub(crate) const PROBATION_DURATION: Duration = Duration::from_millis(500);
/// How long a route is withheld. Trying it again costs every other route a reset.
pub(crate) const QUARANTINE_DURATION: Duration = Duration::from_mins(10);
/// With this many routes in quarantine, the router probably refuses a whole class of them. Every
/// suspect is then withheld, because finding each one costs a reset.
const MAX_ISOLATED_ROUTES: usize = 3;

#[derive(Debug, Default)]
pub(crate) struct Quarantine {
    /// When each withheld route may be announced again.
    release_times: BTreeMap<RouteKey, MonotonicTime>,
    /// The routes that wait to be announced alone.
    suspects: BTreeSet<RouteKey>,
}

impl Quarantine {
    pub(crate) fn is_withheld(&self, key: &RouteKey) -> bool {
        self.release_times.contains_key(key) || self.suspects.contains(key)
    }

    /// Records that one of `candidates` caused an UPDATE error.
    pub(crate) fn record_error(&mut self, mut candidates: BTreeSet<RouteKey>, now: MonotonicTime) {
        self.suspects.append(&mut candidates.clone());
        if self.release_times.len() >= MAX_ISOLATED_ROUTES {
            candidates.clone_from(&self.suspects);
        } else if candidates.len() > 1 {
            return;
        }
        for key in candidates {
            self.suspects.remove(&key);
            self.release_times.insert(key, now + QUARANTINE_DURATION);
        }
    }

    /// Stops withholding one suspect that is still in `table`. Returns whether there was one.
    pub(crate) fn release_suspect(&mut self, table: &RouteTable) -> bool {
        self.suspects.retain(|key| table.0.contains_key(key));
        self.suspects.pop_first().is_some()
    }

    /// Turns the routes whose quarantine has ended into suspects.
    pub(crate) fn expire_routes(&mut self, now: MonotonicTime) {
        let expired = self
            .release_times
            .extract_if(.., |_, release_time| *release_time <= now);
        self.suspects.extend(expired.map(|(key, _)| key));
    }
}
