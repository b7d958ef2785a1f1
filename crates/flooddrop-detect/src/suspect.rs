//! The match of one vector, in the form in which sites exchange it.

use flooddrop_core::{Action, Family, Field, Fragment, Match, Prefix, ValueRange, tcp_flags};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::candidate::{Candidate, Selector};
use crate::prefix_set::PrefixSet;

/// A site imports no match on fewer of its own samples.
pub(crate) const MIN_IMPORT_SAMPLE_COUNT: usize = 10;
/// Enough for 1,024 IPv4 destinations.
const MAX_ENCODED_BYTES: usize = 6400;
/// More matches are stored as destinations, sources and shapes, of which they are the combinations.
const MAX_LITERAL_MATCH_COUNT: usize = 32;

/// The packets of one suspected flood. It has no rule ID, and carries no evidence.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspect {
    pub(crate) selector: Selector,
    /// Whether the packets are challenged instead of dropped.
    pub(crate) is_challenged: bool,
    /// Whether a site enforces the matches because of its own threshold.
    pub has_rule: bool,
}

impl Suspect {
    /// Converts the `matches` of one vector's rules to as few suspects as the size limit allows.
    /// A rate limit stays at its site, and gives none.
    pub fn from_matches(action: Action, matches: &[&Match], has_rule: bool) -> Vec<Self> {
        if !matches!(action, Action::Drop | Action::Challenge) {
            return Vec::new();
        }
        let suspect = build_selector(matches).map(|selector| Self {
            selector,
            is_challenged: action == Action::Challenge,
            has_rule,
        });
        match suspect.filter(Self::is_valid) {
            Some(suspect) => vec![suspect],
            None if matches.len() < 2 => Vec::new(),
            None => matches
                .chunks(matches.len().div_ceil(2))
                .flat_map(|half| Self::from_matches(action, half, has_rule))
                .collect(),
        }
    }

    /// Returns the key: the prefix that covers the destinations.
    pub fn get_victim(&self) -> Prefix {
        let covering = self.selector.destinations.get_covering_prefix();
        covering.unwrap_or(Prefix::new(Family::V4, 0, 0))
    }

    /// Returns whether `other`, of the same key, is probably another site's match for the same vector.
    pub fn is_variant_of(&self, other: &Self) -> bool {
        let later = Some(ValueRange::exact(Fragment::Later as u32));
        let excludes = |left: &Match, right: &Match| {
            left.needs_transport() && right.get_range(Field::Fragment) == later
        };
        self.has_shape_pair(other, |left, right| {
            left.overlaps(right) && !excludes(left, right) && !excludes(right, left)
        })
    }

    fn has_shape_pair(&self, other: &Self, is_related: impl Fn(&Match, &Match) -> bool) -> bool {
        self.is_challenged == other.is_challenged
            && itertools::iproduct!(&self.selector.shapes, &other.selector.shapes)
                .any(|(left, right)| is_related(left, right))
    }

    /// Like [`Self::is_variant_of`], but `other` may have the vector's later fragments, or name other
    /// sources, as anycast divides a botnet.
    pub(crate) fn shares_vector(&self, other: &Self) -> bool {
        let mut any_source = self.clone();
        for shape in &mut any_source.selector.shapes {
            let [destination, _] = shape.get_address_ranges();
            shape.set_address_ranges([destination, None]);
        }
        any_source.has_shape_pair(other, Match::overlaps)
    }

    /// Returns the size on the wire, in bytes.
    pub fn get_encoded_size(&self) -> usize {
        postcard::serialized_size(self).unwrap_or(MAX_ENCODED_BYTES + 1)
    }

    /// Returns whether the matches are valid and within the size limits.
    pub fn is_valid(&self) -> bool {
        let is_syn = |shape: &Match| {
            shape
                .tcp_flags
                .is_some_and(|flags| flags.value == tcp_flags::SYN)
        };
        (!self.is_challenged || self.selector.shapes.iter().all(is_syn))
            && self.get_encoded_size() <= MAX_ENCODED_BYTES
            && self.to_candidate().is_valid()
    }

    /// Returns whether this suspect matches every packet that `other` does.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        let (own, other) = (&self.selector, &other.selector);
        let covers_all = |outer: &PrefixSet, inner: &PrefixSet| {
            outer.is_empty()
                || !inner.is_empty()
                    && inner
                        .iter()
                        .all(|prefix| outer.intersect_prefix(*prefix).contains(prefix))
        };
        other
            .shapes
            .iter()
            .all(|inner| own.shapes.iter().any(|shape| shape.covers(inner)))
            && covers_all(&own.destinations, &other.destinations)
            && covers_all(&own.sources, &other.sources)
    }

    /// Returns a candidate without evidence.
    pub(crate) fn to_candidate(&self) -> Candidate {
        let signature = self.selector.shapes.first().cloned().unwrap_or_default();
        Candidate {
            selector: self.selector.clone(),
            ..Candidate::new(PrefixSet::default(), signature)
        }
    }
}

/// Returns `None` for many matches whose addresses cannot be separated from their other conditions.
fn build_selector(matches: &[&Match]) -> Option<Selector> {
    let destinations = matches
        .iter()
        .filter_map(|matcher| matcher.dst_addr)
        .collect_vec();
    let mut shapes = matches.iter().copied().cloned().collect_vec();
    let mut sources = Vec::new();
    if matches.len() > MAX_LITERAL_MATCH_COUNT {
        sources.extend(matches.iter().filter_map(|matcher| matcher.src_addr));
        if (1..matches.len()).contains(&sources.len())
            || shapes.iter().any(Match::has_partial_prefix)
        {
            return None;
        }
        for shape in &mut shapes {
            shape.set_address_ranges([None, None]);
        }
    }
    Some(Selector {
        destinations: destinations.into(),
        sources: sources.into(),
        shapes: shapes.into_iter().sorted().dedup().collect(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::draw_headers;
    use crate::prefix_set::get_host_prefix;

    #[test]
    fn later_fragments_are_no_variant_of_a_match_with_transport_fields() {
        let [fragments, payload, length] = ["fragment=later", "payload_prefix=7", "length=900"]
            .map(|condition| {
                let matcher = format!("dst_addr=198.18.0.1 protocol=udp {condition}");
                Suspect::from_matches(Action::Drop, &[&matcher.parse().unwrap()], false).remove(0)
            });
        assert!(!fragments.is_variant_of(&payload) && !payload.is_variant_of(&fragments));
        assert!(fragments.is_variant_of(&length) && fragments.shares_vector(&payload));
    }

    #[test]
    fn suspects_match_exactly_the_destinations_of_any_number_of_rules() {
        let headers = draw_headers(2100, "protocol = 'udp'; dst_addr = '2001:db8::/32'");
        let matches = headers
            .iter()
            .map(|header| Match::from_destination(get_host_prefix(header)))
            .collect_vec();
        for (rule_count, expected_count) in [(0, 0), (1, 1), (33, 1), (2000, 8)] {
            let suspects = Suspect::from_matches(
                Action::Drop,
                &matches[..rule_count].iter().collect_vec(),
                true,
            );
            assert_eq!(suspects.len(), expected_count);
            for (index, header) in headers.iter().enumerate() {
                let is_matched = suspects
                    .iter()
                    .any(|suspect| suspect.selector.matches(header));
                assert_eq!(is_matched, index < rule_count);
            }
        }
        assert_eq!(
            Suspect::from_matches(Action::RateLimit { pps: 1 }, &[&matches[0]], true),
            []
        );
    }
}
