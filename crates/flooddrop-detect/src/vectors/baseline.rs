//! The samples of legitimate traffic that vectors are compared with.

use flooddrop_core::{PacketHeader, Prefix};

use super::Vector;
use super::port_ranges::has_other_ports;
use crate::client_syns::{is_syn, remove_flood_syns};
use crate::parameters::PARAMETERS;
use crate::prefix_set::PrefixSet;
use crate::statistics::{Headers, thin_evenly};

/// The most baseline headers that a vector is compared with.
pub(super) const MAX_REFERENCE_COUNT: usize = 1536;
const MAX_KNOWN_SOURCE_COUNT: usize = 8192;

/// Samples of a site's legitimate traffic.
#[derive(Debug, Default)]
pub struct Baseline<'a> {
    pub(crate) headers: Vec<&'a PacketHeader>,
    /// Traffic that began recently and has no verdict against it, such as a flash crowd.
    pub(crate) recent_headers: Vec<&'a PacketHeader>,
    /// The destinations of vectors that have been steady without a rule. Their samples may have been removed.
    pub(crate) steady_destinations: Vec<Prefix>,
    /// Whether the samples may include the excess itself.
    pub(crate) is_starting_up: bool,
    sources: foldhash::HashSet<u128>,
}

/// The parts of a baseline that one vector is compared with. A part with too few samples is empty.
pub(crate) struct Reference<'a> {
    /// The vector's service at any destination.
    pub(crate) service: Vec<&'a PacketHeader>,
    /// Everything in the vector's address family.
    pub(crate) site: Vec<&'a PacketHeader>,
}

impl<'a> Reference<'a> {
    /// Returns the best sample of the senders that the vector should resemble.
    pub(crate) fn get_clients(&self) -> &Vec<&'a PacketHeader> {
        if self.service.len() >= PARAMETERS.large_reference_count {
            &self.service
        } else {
            &self.site
        }
    }
}

impl<'a> Baseline<'a> {
    /// Creates a baseline. If `is_starting_up`, a vector is compared only with other destinations.
    pub fn new(headers: Vec<&'a PacketHeader>, is_starting_up: bool) -> Self {
        Self {
            headers,
            is_starting_up,
            ..Self::default()
        }
    }

    /// Returns all samples, the recent ones included.
    pub(crate) fn iter_headers(&self) -> impl Iterator<Item = &PacketHeader> + Clone {
        self.headers.iter().chain(&self.recent_headers).copied()
    }

    /// Records the sources of `headers` as the site's known clients.
    pub(crate) fn set_known_sources(&mut self, headers: &Headers) {
        self.sources = thin_evenly(headers, MAX_KNOWN_SOURCE_COUNT)
            .iter()
            .map(|header| header.src_addr)
            .collect();
    }

    pub(crate) fn has_source(&self, header: &PacketHeader) -> bool {
        self.sources.contains(&header.src_addr)
    }

    pub(crate) fn select_reference(&self, vector: &Vector) -> Reference<'a> {
        let family = vector.headers[0].family();
        let excluded = if self.is_starting_up {
            vector.cover_destinations()
        } else {
            PrefixSet::default()
        };
        let mut site = self.headers.clone();
        site.retain(|header| header.family() == family && !excluded.contains_destination(header));
        if is_syn(vector.headers[0]) {
            remove_flood_syns(&mut site);
        }
        let mut service = vector.select_service(&site);
        if has_other_ports(vector, &service) {
            service.clear();
        }
        let [service, site] = [service, site].map(|headers: Vec<_>| {
            let is_enough = headers.len() >= PARAMETERS.min_reference_count;
            thin_evenly(&headers, if is_enough { MAX_REFERENCE_COUNT } else { 0 })
        });
        Reference { service, site }
    }
}
