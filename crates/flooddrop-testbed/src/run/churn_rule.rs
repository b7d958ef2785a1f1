//! The rules that churn writes: shaped like reflection signatures, but matching no flow.

use flooddrop_core::number::round_to_u64;
use flooddrop_core::{
    Action, Field, Match, Origin, PacketHeader, Prefix, Rule, ValueRange, protocol,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

use crate::record::Definition;
use crate::scenario::Scenario;

/// Every churn rule requires this payload prefix. That identifies it in events, and keeps it from
/// matching even where the flows cover all protected addresses.
const PAYLOAD_MARKER: ValueRange = ValueRange::exact(0xC4A7_91E3);
const VICTIM_COUNT: usize = 50_000;
const VICTIM_ZIPF_EXPONENT: f64 = 0.8;
/// The draws per victim in search of an address that no flow is sent to.
const MAX_VICTIM_DRAWS: usize = 8;

pub(crate) fn is_churn_rule(rule: &Rule) -> bool {
    rule.origin == Origin::Operator
        && rule.matcher.get_range(Field::PayloadPrefix) == Some(PAYLOAD_MARKER)
}

pub(super) struct ChurnRuleGenerator {
    /// Addresses in the protected prefixes, the most popular first.
    victims: Vec<Prefix>,
    ranks: Zipf<f64>,
}

impl ChurnRuleGenerator {
    /// `scenario` must have a protected prefix.
    pub(super) fn new(scenario: &Scenario) -> Self {
        let mut random = SmallRng::seed_from_u64(scenario.seed);
        let mut draw_header = || {
            let prefix = scenario
                .policy
                .protected_prefixes
                .choose(&mut random)
                .expect("churn requires a protected prefix");
            let bits = prefix.bits() | random.random::<u128>() & !prefix.mask();
            PacketHeader::new(prefix.family().build_address(bits), protocol::UDP)
        };
        let is_unused = |header: &PacketHeader| {
            !scenario
                .flows
                .iter()
                .any(|flow| flow.can_produce_destination(header))
        };
        let draw_victim = |_| {
            let unused = std::iter::repeat_with(&mut draw_header)
                .take(MAX_VICTIM_DRAWS)
                .find(is_unused);
            Prefix::from(unused.unwrap_or_else(&mut draw_header).destination())
        };
        Self {
            victims: (0..VICTIM_COUNT).map(draw_victim).collect(),
            ranks: Zipf::new(VICTIM_COUNT as f64, VICTIM_ZIPF_EXPONENT)
                .expect("both parameters are positive"),
        }
    }

    pub(super) fn draw_definition(&self, random: &mut SmallRng) -> Definition {
        let rank = usize::try_from(round_to_u64(random.sample(self.ranks))).unwrap_or(1);
        let mut matcher = Match::from_destination(self.victims[rank.clamp(1, VICTIM_COUNT) - 1]);
        let minimum_length = random.random_range(64..1400);
        for (field, range) in [
            (Field::Protocol, ValueRange::exact(protocol::UDP.into())),
            (
                Field::SrcPort,
                ValueRange::exact(random.random_range(1..=65_535)),
            ),
            (
                Field::Length,
                ValueRange::new(minimum_length, random.random_range(minimum_length..=1500)),
            ),
            (Field::PayloadPrefix, PAYLOAD_MARKER),
        ] {
            matcher.set_range(field, Some(range));
        }
        Definition {
            action: Action::Drop,
            matcher,
        }
    }
}
