//! The sampling rates that one stream's options records have stated.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::record::{Record, Sampler};

/// One more clears the table, which the exporter's next options refill.
const MAX_SAMPLER_COUNT: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SamplingRates(BTreeMap<Sampler, NonZeroU32>);

impl SamplingRates {
    /// Returns whether `options` state a new rate.
    pub(super) fn add_options(&mut self, options: Record) -> bool {
        let Some(rate) = options.get_sampling_rate() else {
            return false;
        };
        let sampler = options.get_sampler();
        if self.0.len() >= MAX_SAMPLER_COUNT && !self.0.contains_key(&sampler) {
            self.0.clear();
        }
        self.0.insert(sampler, rate) != Some(rate)
    }

    /// Returns the record's own rate, that of its selector, its interface or its domain, or the one
    /// rate that all samplers have.
    pub(super) fn find_rate(&self, record: Record) -> Option<NonZeroU32> {
        let find_common_rate = || {
            let mut rates = self.0.values();
            rates
                .next()
                .filter(|first| rates.all(|rate| rate == *first))
        };
        record.get_sampling_rate().or_else(|| {
            let (selector_id, interface) = record.get_sampler();
            let samplers = [
                (selector_id, interface),
                (selector_id, None),
                (None, interface),
            ];
            // A record without one of the two must not take the domain's rate too early.
            let mut specific = samplers.iter().filter(|sampler| **sampler != (None, None));
            let stated_rate = specific
                .find_map(|sampler| self.0.get(sampler))
                .or(self.0.get(&(None, None)));
            stated_rate.or_else(find_common_rate).copied()
        })
    }
}
