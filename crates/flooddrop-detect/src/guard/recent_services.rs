//! Tells a service that has recently begun from the beginning of a flood, among the baseline samples
//! that another site's rule matches.

use flooddrop_core::{Match, PacketHeader};
use itertools::Itertools;

use crate::candidate::Selector;
use crate::parameters::PARAMETERS;
use crate::protocols::has_flood_evidence;
use crate::query::Counterexample;
use crate::renewal::has_legitimate_score;
use crate::score::Score;
use crate::statistics::{count_headers, get_percent};
use crate::vectors::{Baseline, Vector, find_vectors, get_class, split_services};

/// The counterexamples of one query that belong to no flood.
pub(crate) struct RecentServices<'a> {
    headers: Vec<&'a PacketHeader>,
    /// The vectors that have a popular port or protocol, and are no flood by their own evidence.
    services: Vec<Vector<'a>>,
    /// The vectors that are large enough to score as legitimate.
    legitimate: Vec<Vector<'a>>,
}

impl<'a> RecentServices<'a> {
    pub(crate) fn new(counterexamples: &'a [Counterexample], baseline: &Baseline) -> Self {
        let headers = (counterexamples.iter().map(|example| &example.header))
            .sorted_by_key(|header| get_class(header))
            .collect_vec();
        let is_service = |vector: &Vector| {
            !vector.headers.is_empty()
                && !vector.has_scattered_ports()
                && vector.service != Match::default()
                && get_percent(&vector.headers, has_flood_evidence) < 50
                && (vector.headers.len() < PARAMETERS.min_sample_count
                    || !Score::measure_vector(vector, &headers, baseline).may_become_flood())
        };
        let services = (headers.chunk_by(|left, right| get_class(left) == get_class(right)))
            .flat_map(split_services)
            .filter(is_service)
            .collect();
        let mut legitimate = find_vectors(&headers, baseline);
        legitimate.retain(|vector| has_legitimate_score(vector, &headers, baseline));
        Self {
            headers,
            services,
            legitimate,
        }
    }

    /// Returns whether `selector` matches any counterexample.
    pub(crate) fn has_samples(&self, selector: &Selector) -> bool {
        count_headers(&self.headers, |header| selector.matches(header)) > 0
    }

    /// Returns whether `selector` matches another service than that of `flood_examples`, or, if it
    /// `may_precede_flood`, any traffic that scores as legitimate.
    pub(crate) fn matches_service(
        &self,
        selector: &Selector,
        flood_examples: &[PacketHeader],
        may_precede_flood: bool,
    ) -> bool {
        let is_other_service = |vector: &&Vector| {
            !flood_examples.is_empty()
                && !(flood_examples.iter()).any(|header| vector.shares_service(header))
        };
        (self.services.iter().filter(is_other_service))
            .chain(self.legitimate.iter().filter(|_| may_precede_flood))
            .any(|vector| vector.headers.iter().any(|header| selector.matches(header)))
    }
}
