//! A proposed mitigation, which every server of the site counts on its own samples.

use flooddrop_core::{
    AddressRange, Family, Match, PacketHeader, Prefix, Rule, RuleId, TcpFlagsMatch, protocol,
    tcp_flags,
};
use serde::{Deserialize, Serialize};

use crate::dimension::Dimension;

use crate::prefix_set::PrefixSet;
use crate::score::{MixClass, Score};
use crate::statistics::ShapeFilter;

pub(crate) const MAX_RULES_PER_CANDIDATE: usize = 1024;
pub(crate) const EXAMPLE_HEADER_COUNT: usize = 4;
const MAX_SHAPE_COUNT: usize = 48;
pub(crate) const CHALLENGED_FLAGS: TcpFlagsMatch = TcpFlagsMatch {
    value: tcp_flags::SYN,
    mask: tcp_flags::SYN | tcp_flags::ACK,
};

/// A set of packets: one rule for each combination of a destination, a source and a shape.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Selector {
    /// Of one address family.
    pub(crate) destinations: PrefixSet,
    /// Empty for any source.
    pub(crate) sources: PrefixSet,
    pub(crate) shapes: Vec<Match>,
}

impl Selector {
    /// Sets the shapes, without the destination conditions that `destinations` already imply.
    pub(crate) fn set_shapes(&mut self, shapes: Vec<Match>) {
        let whole = self
            .destinations
            .get_covering_prefix()
            .map(AddressRange::from);
        self.shapes = shapes;
        self.shapes.truncate(MAX_SHAPE_COUNT);
        for shape in &mut self.shapes {
            let [destination, source] = shape.get_address_ranges();
            shape.set_address_ranges([destination.filter(|_| destination != whole), source]);
        }
        let limit =
            MAX_RULES_PER_CANDIDATE / (self.shapes.len() * self.sources.len().max(1)).max(1);
        if self.destinations.len() > limit {
            self.destinations = self.destinations[..limit].to_vec().into();
        }
    }

    #[inline]
    pub(crate) fn matches(&self, header: &PacketHeader) -> bool {
        self.destinations.contains_destination(header) && self.matches_shape(header)
    }

    /// Returns whether `header` may match, if it goes to one of the destinations.
    #[inline]
    pub(crate) fn matches_shape(&self, header: &PacketHeader) -> bool {
        (self.sources.is_empty() || self.sources.contains_source(header))
            && self.shapes.iter().any(|shape| shape.may_match(header))
    }

    /// Returns [`Self::matches_shape`] in a form that is faster for many headers.
    pub(crate) fn compile_shapes(&self) -> impl Fn(&PacketHeader) -> bool {
        let filters: Vec<_> = self.shapes.iter().map(ShapeFilter::new).collect();
        move |header| {
            filters.iter().any(|filter| filter.may_match(header))
                && (self.sources.is_empty() || self.sources.contains_source(header))
        }
    }

    /// Returns the matches for `destination`.
    pub(crate) fn list_matches(&self, destination: AddressRange) -> Vec<Match> {
        let mut whole = Match::default();
        whole.set_address_ranges([Some(destination), None]);
        let family = destination.to_covering_prefix().family();
        let bounds = Dimension::Destination.get_bounds(&whole, family);
        let shapes = self
            .shapes
            .iter()
            .filter_map(|shape| Dimension::Destination.restrict_match(shape, family, bounds));
        if self.sources.is_empty() {
            return shapes.collect();
        }
        let add_source = |(shape, source): (Match, &Prefix)| {
            whole.src_addr = Some(*source);
            let bounds = Dimension::Source.get_bounds(&whole, family);
            Dimension::Source.restrict_match(&shape, family, bounds)
        };
        itertools::iproduct!(shapes, self.sources.iter())
            .filter_map(add_source)
            .collect()
    }
}

/// What a candidate's packets get if the site confirms them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Mitigation {
    Drop,
    /// SYNs: a drop rule if the evidence and the collateral allow it, and otherwise a challenge.
    DropOrChallenge,
    /// SYNs like the clients'.
    Challenge,
    /// UDP that only its connection state separates, at a service whose opening packets are unknown.
    RateLimit,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub(crate) selector: Selector,
    /// The vector's constant fields. They identify it across destinations and rounds.
    pub(crate) signature: Match,
    /// The packets that belong to the same conversations as the vector, if it is legitimate.
    pub(crate) service: Option<Match>,
    /// The evidence in the shared headers.
    pub(crate) score: Score,
    pub(crate) mix_class: MixClass,
    pub(crate) mitigation: Mitigation,
    /// How often the site has just refused this vector, and returned counterexamples.
    pub(crate) attempt_count: u8,
    /// Whether the vector already has rules for other destinations.
    pub(crate) continues_flood: bool,
    /// Whether all its destinations belong to an attack that already has rules.
    pub(crate) joins_attack: bool,
    /// The share of the victim's baseline that its other rules match, in parts per million.
    pub(crate) spent_collateral_ppm: u32,
    /// The foreign rule that `selector` is, or is a part of.
    pub(crate) rule: Option<RuleId>,
    pub(crate) example_headers: Vec<PacketHeader>,
}

impl Candidate {
    pub(crate) fn new(destinations: PrefixSet, signature: Match) -> Self {
        Self {
            selector: Selector {
                destinations,
                sources: PrefixSet::default(),
                shapes: vec![signature.clone()],
            },
            signature,
            service: None,
            score: Score::default(),
            mix_class: MixClass::Other,
            mitigation: Mitigation::Drop,
            attempt_count: 0,
            continues_flood: false,
            joins_attack: false,
            spent_collateral_ppm: 0,
            rule: None,
            example_headers: Vec::new(),
        }
    }

    /// Creates the candidate that measures the collateral of `rule`, if it has a destination.
    pub(crate) fn from_rule(rule: &Rule) -> Option<Self> {
        use flooddrop_core::Field::{DstPort, Protocol, SrcPort};
        let get_constant = |field| {
            rule.matcher
                .get_range(field)
                .filter(|range| range.is_exact())
        };
        let is_any_tcp_port = get_constant(Protocol)
            .is_some_and(|range| range.min == u32::from(protocol::TCP))
            && [DstPort, SrcPort]
                .iter()
                .all(|port| rule.matcher.get_range(*port).is_none());
        let service = [DstPort, SrcPort]
            .into_iter()
            .find(|port| get_constant(*port).is_some())
            .or(is_any_tcp_port.then_some(DstPort))
            .map(|port| {
                let mut service = Match::default();
                service.set_range(Protocol, get_constant(Protocol));
                service.set_range(port, get_constant(port));
                service.tcp_flags = rule.matcher.tcp_flags;
                service
            });
        Some(Self {
            service,
            rule: Some(rule.id),
            ..Self::new(vec![rule.matcher.dst_addr?].into(), rule.matcher.clone())
        })
    }

    /// Returns the candidate with its newest matching headers of `flood`, if it has any and is valid.
    pub(crate) fn add_examples(mut self, flood: &[&PacketHeader]) -> Option<Self> {
        self.example_headers = (flood.iter().rev().map(|header| **header))
            .filter(|header| self.selector.matches(header))
            .take(EXAMPLE_HEADER_COUNT)
            .collect();
        (!self.example_headers.is_empty() && self.is_valid()).then_some(self)
    }

    /// Returns the prefix that covers the destinations.
    pub(crate) fn get_victim(&self) -> Prefix {
        self.selector
            .destinations
            .get_covering_prefix()
            .unwrap_or(Prefix::new(Family::V4, 0, 0))
    }

    pub(crate) fn is_valid(&self) -> bool {
        let Selector {
            destinations,
            sources,
            shapes,
        } = &self.selector;
        let family = self.get_victim().family();
        (1..=MAX_RULES_PER_CANDIDATE)
            .contains(&(destinations.len() * sources.len().max(1) * shapes.len()))
            && shapes.len() <= MAX_SHAPE_COUNT
            && destinations
                .iter()
                .chain(sources.iter())
                .all(|prefix| prefix.family() == family)
            && shapes.iter().all(|shape| is_valid_shape(shape, family))
            && self.example_headers.len() <= EXAMPLE_HEADER_COUNT
    }
}

pub(crate) fn is_valid_shape(shape: &Match, family: Family) -> bool {
    shape.validate().is_ok() && shape.get_family().is_none_or(|own| own == family)
}
