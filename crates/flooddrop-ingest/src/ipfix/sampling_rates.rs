//! The sampling rates that one stream's options records have stated.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::record::Record;

/// One more clears the table, which the exporter's next options refill.
const MAX_SELECTOR_COUNT: usize = 256;

/// By selector ID. `None` stands for the whole observation domain.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SamplingRates(BTreeMap<Option<u64>, NonZeroU32>);

impl SamplingRates {
    /// Returns whether `options` state a new rate.
    pub(super) fn add_options(&mut self, options: Record) -> bool {
        let Some(rate) = options.get_sampling_rate() else {
            return false;
        };
        let selector_id = options.get_selector_id();
        if self.0.len() >= MAX_SELECTOR_COUNT && !self.0.contains_key(&selector_id) {
            self.0.clear();
        }
        self.0.insert(selector_id, rate) != Some(rate)
    }

    /// Returns the record's own rate, that of its selector or its domain, or the one rate that all
    /// selectors have.
    pub(super) fn find_rate(&self, record: Record) -> Option<NonZeroU32> {
        let find_common_rate = || {
            let mut rates = self.0.values();
            rates
                .next()
                .filter(|first| rates.all(|rate| rate == *first))
        };
        record.get_sampling_rate().or_else(|| {
            let stated_rate = self.0.get(&record.get_selector_id()).or(self.0.get(&None));
            stated_rate.or_else(find_common_rate).copied()
        })
    }
}
