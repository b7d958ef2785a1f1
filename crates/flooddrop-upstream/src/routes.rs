//! Turns the plan into one server's routes: subtracts its allowlist, and applies the route cap.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use flooddrop_bgp::{FlowSpecAction, FlowSpecMatch, Route};
use flooddrop_core::{Match, PacketHeader, Prefix, covers_destinations};
use itertools::Itertools;

use crate::exclusion::{subtract_region, widen_entry};
use crate::plan::{Export, ExportKey};
use crate::region::{Dimension, Region};
use crate::value_set::ValueSet;
use crate::{Refusal, ServerView};

/// The share of the link that all routes pass together, so that the servers see a flood end.
const TRICKLE_PERCENT: u64 = 2;
/// Two full-size packets per second.
const MIN_LIMIT_BPS: u64 = 24_000;
/// With more allowlist entries in one flood, the routes between them would cover little.
pub(crate) const MAX_CUT_COUNT: usize = 1024;
/// Bounds the time that the entries at one victim take, even if they do not overlap its flood.
pub(crate) const MAX_EXCLUSION_COUNT: usize = 16_384;

/// An export's region without the exclusions, and its routes.
#[derive(Debug)]
struct Translation {
    region: Result<Region, Refusal>,
    cut_count: usize,
    /// Largest first, each with its share of the region's addresses. `None` after `region` has changed.
    routes: Option<Vec<(FlowSpecMatch, f64)>>,
}

impl Translation {
    fn new(export: &Export, own_addresses: &BTreeSet<Prefix>, view: &impl ServerView) -> Self {
        let inside = own_addresses.range(export.victim..);
        let inside = inside.take_while(|address| export.victim.covers(address));
        let values = inside.map(|address| address.bits() >> (128 - address.length()));
        let mut region = export.region.clone();
        region.remove_values(Dimension::Destination, &ValueSet::from_values(values));
        let region = if !covers_destinations(view.get_protected_prefixes(), &export.rule.matcher) {
            Err(Refusal::Unprotected)
        } else if region.is_empty() {
            Err(Refusal::OwnAddress)
        } else {
            Ok(region)
        };
        let mut translation = Self {
            region,
            cut_count: 0,
            routes: None,
        };
        // A rule whose whole destination is observed is disabled, unless a longer prefix is enforced.
        let mut exclusion_count = 0;
        for prefix in (view.iter_observed_prefixes()).filter(|prefix| export.victim.covers(prefix))
        {
            let exclusion = Match::from_destination(prefix).into();
            translation.subtract_exclusion(export, &exclusion, &mut exclusion_count);
        }
        translation
    }

    /// Adds 1 to `exclusion_count` if `exclusion` applies to the victim.
    fn subtract_exclusion(
        &mut self,
        export: &Export,
        exclusion: &Exclusion,
        exclusion_count: &mut usize,
    ) {
        let Export {
            victim, constants, ..
        } = export;
        let entry = &exclusion.entry;
        let Ok(region) = &mut self.region else { return };
        if entry.dst_addr.is_some_and(|other| !other.overlaps(victim)) {
            return;
        }
        let parts = exclusion.regions[victim.family() as usize]
            .get_or_init(|| widen_entry(entry, victim.family()));
        *exclusion_count += usize::from(!parts.is_empty());
        let is_overlapping = parts.iter().any(|part| region.overlaps(part));
        self.cut_count += usize::from(is_overlapping);
        if *exclusion_count > MAX_EXCLUSION_COUNT || self.cut_count > MAX_CUT_COUNT {
            self.region = Err(Refusal::TooManyExclusions);
        } else if !is_overlapping {
            return;
        } else if !(parts.iter()).all(|part| subtract_region(region, part, constants)) {
            self.region = Err(Refusal::Excluded(Box::new(entry.clone())));
        }
        self.routes = None;
    }

    fn update_routes(&mut self, max_routes: usize) {
        let (Ok(region), None) = (&self.region, &self.routes) else {
            return;
        };
        let routes = region.list_routes(max_routes);
        // One malformed route makes a router reset the sessions of all speakers.
        match (routes.iter()).find_map(|(matcher, _)| matcher.encode_nlri().err()) {
            Some(error) => self.region = Err(Refusal::Unencodable(error)),
            None => self.routes = Some(routes),
        }
    }
}

/// Subtracts `entries` from each of `translations` in one pass, which ends once all are refused.
fn subtract_exclusions(
    translations: &mut [(&Export, Translation)],
    mut entries: impl Iterator<Item = Match>,
    max_routes: usize,
) {
    let mut exclusion_counts = vec![0; translations.len()];
    while (translations.iter()).any(|(_, translation)| translation.region.is_ok())
        && let Some(exclusion) = entries.next().map(Exclusion::from)
    {
        for ((export, translation), count) in translations.iter_mut().zip(&mut exclusion_counts) {
            translation.subtract_exclusion(export, &exclusion, count);
        }
    }
    for (_, translation) in translations {
        translation.update_routes(max_routes);
    }
}

/// Traffic that must reach the servers, with its regions in each family once an export needs them.
struct Exclusion {
    entry: Match,
    regions: [OnceCell<Vec<Region>>; 2],
}

impl From<Match> for Exclusion {
    fn from(entry: Match) -> Self {
        Self {
            entry,
            regions: Default::default(),
        }
    }
}

/// One FlowSpec route, and why it exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RankedRoute {
    pub(crate) matcher: FlowSpecMatch,
    pub(crate) export: ExportKey,
    pub(crate) limit_bps: u64,
}

#[derive(Debug, Default)]
pub(crate) struct RouteTable {
    translations: BTreeMap<ExportKey, Translation>,
    /// The exports and the blackholes that `routes` was built from, unless an exclusion has changed.
    inputs: Option<(Vec<ExportKey>, Vec<IpAddr>)>,
    /// In descending order of estimated rate.
    pub(crate) ranked: Vec<RankedRoute>,
    /// The FlowSpec routes and the blackholes.
    pub(crate) routes: BTreeSet<Route>,
    /// Increases with each change of `routes`.
    pub(crate) version: u64,
}

impl RouteTable {
    pub(crate) fn discard_translations(&mut self) {
        self.translations.clear();
        self.inputs = None;
    }

    pub(crate) fn find_refusal(&self, key: ExportKey) -> Option<&Refusal> {
        self.translations.get(&key)?.region.as_ref().err()
    }

    pub(crate) fn find_limit_bps(&self, key: ExportKey) -> Option<u64> {
        let route = self.ranked.iter().find(|route| route.export == key)?;
        Some(route.limit_bps)
    }

    pub(crate) fn matches(&self, header: &PacketHeader) -> bool {
        self.ranked
            .iter()
            .any(|route| route.matcher.matches(header))
    }

    /// Translates the new ones of `exports`, in one pass over the exclusions.
    fn translate_exports(
        &mut self,
        exports: &[&Export],
        max_routes: usize,
        own_addresses: &BTreeSet<Prefix>,
        view: &impl ServerView,
    ) {
        (self.translations).retain(|key, _| exports.iter().any(|export| export.key == *key));
        let mut translations = (exports.iter())
            .filter(|export| !self.translations.contains_key(&export.key))
            .map(|export| (*export, Translation::new(export, own_addresses, view)))
            .collect_vec();
        if !translations.is_empty() {
            subtract_exclusions(&mut translations, view.iter_exclusions(), max_routes);
            self.insert_translations(translations);
        }
    }

    /// Subtracts `entries` from the translations of `exports`, and discards any other.
    pub(crate) fn add_exclusions(
        &mut self,
        exports: &[Export],
        entries: impl Iterator<Item = Match>,
        max_routes: usize,
    ) {
        let mut translations = (exports.iter())
            .filter_map(|export| Some((export, self.translations.remove(&export.key)?)))
            .collect_vec();
        self.discard_translations();
        subtract_exclusions(&mut translations, entries, max_routes);
        self.insert_translations(translations);
    }

    fn insert_translations(&mut self, translations: Vec<(&Export, Translation)>) {
        for (export, translation) in translations {
            self.translations.insert(export.key, translation);
        }
    }

    /// Gives each export its largest route, and the rest of the cap to the routes with the most traffic.
    fn rank_routes(
        &self,
        exports: &[&Export],
        max_routes: usize,
        uplink_bps: u64,
    ) -> Vec<RankedRoute> {
        let candidates = exports.iter().flat_map(|export| {
            let routes = self.translations[&export.key]
                .routes
                .iter()
                .flatten()
                .enumerate();
            routes.map(move |(index, (matcher, share))| {
                (index > 0, export.rate_bps as f64 * share, *export, matcher)
            })
        });
        let selected = candidates
            .sorted_by(|left, right| left.0.cmp(&right.0).then(right.1.total_cmp(&left.1)))
            .unique_by(|(.., matcher)| *matcher)
            .take(max_routes)
            .collect_vec();
        // With a power of two, one more route seldom changes the limit of all the others.
        let limit_bps =
            uplink_bps / 100 * TRICKLE_PERCENT / selected.len().next_power_of_two() as u64;
        let build_route = |(_, _, export, matcher): (_, _, &Export, &FlowSpecMatch)| RankedRoute {
            matcher: matcher.clone(),
            export: export.key,
            limit_bps: limit_bps.max(export.min_limit_bps).max(MIN_LIMIT_BPS),
        };
        selected.into_iter().map(build_route).collect()
    }

    /// Makes the routes those of `exports` and of the view's blackholes.
    pub(crate) fn update_routes(
        &mut self,
        exports: &[&Export],
        config: &crate::ExportConfig,
        own_addresses: &BTreeSet<Prefix>,
        view: &impl ServerView,
    ) {
        let is_active = view.get_revision().is_some();
        let keys = exports.iter().map(|export| export.key).collect_vec();
        let blackholes = (view.iter_blackholes())
            .filter(|address| is_active && !own_addresses.contains(&Prefix::from(*address)));
        let inputs = (keys, blackholes.collect_vec());
        if self.inputs.as_ref() == Some(&inputs) {
            return;
        }
        self.translate_exports(exports, config.max_routes, own_addresses, view);
        self.ranked = self.rank_routes(exports, config.max_routes, config.uplink_bps.unwrap_or(0));
        let filters = self.ranked.iter().map(|route| Route::FlowSpec {
            matcher: route.matcher.clone(),
            action: FlowSpecAction::RateLimit {
                bytes_per_s: route.limit_bps / 8,
            },
        });
        let routes = filters
            .chain(inputs.1.iter().copied().map(Route::Blackhole))
            .collect();
        self.version += u64::from(routes != self.routes);
        (self.routes, self.inputs) = (routes, Some(inputs));
    }
}
