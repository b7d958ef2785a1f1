//! Random deferred conditions, and packets that meet or nearly meet them.

use flooddrop_core::dns::DnsSuffix;
use flooddrop_core::frame::{LinkType, build_ip, parse_frame};
use flooddrop_core::source_set::SourceSet;
use flooddrop_core::{
    Action, AddressRange, DeferredConditions, Family, Field, FilterChange, Match, PacketHeader,
    PayloadMatch, Prefix, protocol,
};
use flooddrop_filter::export::IndexView;
use flooddrop_filter::{Filter, RuleMatch};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::{Generator, ReferenceFilter, build_upsert};

/// Few, so that names share suffixes. One ends like another label with its length, and three differ
/// only in the bit that separates the cases of a letter.
const LABELS: [&[u8]; 9] = [
    b"a",
    b"bank",
    b"x\x04bank",
    b"example",
    b"@[",
    b"`{",
    b"`[",
    b"0-9",
    &[b'z'; 63],
];

const SET_NAMES: [&str; 3] = ["first", "second", "third"];

/// Returns the number of tables in which `filter` hashes the payload.
pub(crate) fn count_payload_tables(filter: &Filter) -> usize {
    let mut view = IndexView::default();
    view.follow_filter(filter);
    (view
        .iter_tables()
        .filter_map(|table| table.payload_selector))
    .count()
}

impl ReferenceFilter {
    /// Increments each of `counts` for which the first of `rules` has a condition: `payload`,
    /// `dns_name` and a set.
    pub(crate) fn count_deferred_matches(&self, rules: &[RuleMatch], counts: &mut [usize; 3]) {
        if let Some(found) = rules.first() {
            let deferred = self.rules[&found.id].0.matcher.get_deferred();
            counts[0] += usize::from(deferred.payload.is_some());
            counts[1] += usize::from(deferred.dns_name.is_some());
            counts[2] += usize::from(deferred.source_set.is_some());
        }
    }
}

impl Generator {
    fn generate_set(&mut self) -> SourceSet {
        let mut ranges = Vec::new();
        for family in [Family::V4, Family::V6] {
            for _ in 0..self.select_value(&[0, 1, 20, 300, 3000]) {
                let prefix = self.generate_prefix(family);
                let length = self
                    .rng
                    .random_range(family.bit_count() / 3..=family.bit_count());
                ranges.push(Prefix::new(family, prefix.bits(), length).into());
            }
            let [lowest, highest] =
                [0, u128::MAX].map(|bits| AddressRange::new(family, bits, bits));
            ranges.extend(self.select_value(&[lowest, highest, None]));
        }
        SourceSet::from_ranges(ranges)
    }

    fn generate_set_change(&mut self) -> FilterChange {
        let name = self.select_value(&SET_NAMES).into();
        match self.rng.random_range(0..10) {
            0 => FilterChange::ReplaceSet(name, None),
            1 => FilterChange::ReplaceAllSets([(name, self.generate_set().into())].into()),
            _ => FilterChange::ReplaceSet(name, Some(self.generate_set().into())),
        }
    }

    /// Moves the source of `header` to or beside a bound of one of the ranges of `set`.
    fn aim_at_set(&mut self, header: &mut PacketHeader, set: &SourceSet) {
        let ranges = set
            .iter_ranges()
            .filter(|range| range.family() == header.family());
        if let Some(range) = ranges.choose(&mut self.rng) {
            let (step, [first, last]) = (1 << (128 - range.family().bit_count()), range.bounds());
            header.src_addr = self.select_value(&[
                first.wrapping_sub(step),
                first,
                last,
                last.wrapping_add(step),
            ]);
        }
    }

    /// Returns the wire form of some labels, without the root.
    fn generate_labels(&mut self) -> Vec<u8> {
        let (count, choices) = self.select_value(&[
            (0, &LABELS[..]),
            (1, &LABELS),
            (2, &LABELS),
            (3, &LABELS),
            (3, &LABELS[8..]),
            (62, &LABELS[..1]),
            (65, &LABELS[..1]),
        ]);
        let labels = (0..count).map(|_| self.select_value(choices));
        labels
            .flat_map(|label| [&[label.len().try_into().unwrap()], label].concat())
            .collect()
    }

    /// If `is_listed`, its condition on the payload has one of a few shapes.
    fn generate_deferred(&mut self, is_listed: bool) -> DeferredConditions {
        let (has_payload, has_name) =
            self.select_value(&[(true, false), (false, true), (true, true), (false, false)]);
        let payload = has_payload.then(|| {
            let length = self.rng.random_range(1..=PayloadMatch::MAX_LENGTH);
            let offset = self.rng.random_range(0..=PayloadMatch::MAX_OFFSET);
            let [value, mask]: [[u8; 8]; 2] = self.rng.random();
            let ((offset, length), mask) = if is_listed {
                (self.select_value(&[(0, 1), (5, 3), (56, 8)]), [0x7e; 8])
            } else {
                ((offset, length), mask)
            };
            let (offset, length) = if has_name { (0, 1) } else { (offset, length) };
            let mask = self.select_value(&[mask, [u8::MAX; 8]]);
            PayloadMatch::new(offset, &value[..length], &mask[..length]).unwrap()
        });
        let name = has_name.then(|| [self.generate_labels(), vec![0]].concat());
        DeferredConditions {
            source_set: (!(has_payload || has_name) || self.rng.random_bool(0.1))
                .then(|| self.select_value(&SET_NAMES).into()),
            payload,
            dns_name: name.map(|bytes| DnsSuffix::from_bytes(&bytes).unwrap()),
        }
    }

    /// Adds changes of sets, and gives half of the rules in `changes` deferred conditions. Many of those get the header
    /// conditions of the previous rule, so that only the payload separates them. In some batches nearly
    /// all do, as in a list of names. Some become limits
    /// per source, which admit every packet if `has_open_limits`.
    pub(crate) fn add_deferred_conditions(
        &mut self,
        changes: &mut Vec<FilterChange>,
        has_open_limits: bool,
    ) {
        for _ in 0..self.rng.random_range(0..3) {
            changes.push(self.generate_set_change());
        }
        let (mut previous, is_list) = (Match::default(), self.rng.random_bool(0.3));
        let probability = if is_list { 0.98 } else { 0.5 };
        for change in changes {
            let FilterChange::Upsert { rule, observe } = change else {
                continue;
            };
            let (mut matcher, mut action) = (rule.matcher.clone(), rule.action);
            if self.rng.random_bool(0.2) {
                // So that verdicts do not depend on time, a limit admits no packet or all.
                let pps = if has_open_limits { 100_000_000 } else { 0 };
                action = Action::SourceRateLimit { pps };
            }
            if action != Action::Allow && self.rng.random_bool(probability) {
                if self.rng.random_bool(probability) {
                    matcher = previous.clone();
                }
                for field in [Field::Length, Field::PayloadPrefix] {
                    matcher.set_range(field, None);
                }
                matcher.replace_deferred(self.generate_deferred(is_list));
                if matcher.get_source_set_name().is_some() {
                    matcher.set_address_ranges([matcher.get_address_ranges()[0], None]);
                }
            }
            if !is_list || action != Action::Allow || self.rng.random_bool(0.2) {
                previous = matcher.clone();
            }
            *change = build_upsert(rule.id.number(), matcher, action, *observe);
        }
    }

    fn generate_payload(
        &mut self,
        header: &PacketHeader,
        conditions: &DeferredConditions,
    ) -> Vec<u8> {
        let mut payload = Vec::new();
        if let Some(name) = &conditions.dns_name {
            payload = name.build_query(header.protocol);
            let start = payload.len() - 4 - name.as_bytes().len();
            payload.splice(start..start, self.generate_labels());
            let flipped_bit = self.select_value(&[0, 0x20]);
            for byte in payload.iter_mut().filter(|byte| byte.is_ascii_alphabetic()) {
                *byte ^= flipped_bit & self.rng.random::<u8>();
            }
        }
        if let Some(expected) = conditions.payload {
            payload.resize_with(payload.len().max(expected.end()), || self.rng.random());
            let bytes = std::iter::zip(expected.value(), expected.mask());
            for (byte, (value, mask)) in payload[expected.offset()..].iter_mut().zip(bytes) {
                *byte = *byte & !mask | value;
            }
        }
        let index = self.rng.random_range(0..payload.len().max(1));
        match (self.rng.random_range(0..8), payload.get_mut(index)) {
            (0, Some(byte)) => *byte ^= 1 << self.rng.random_range(0..8),
            (1, Some(byte)) => *byte = self.select_value(&[0, 0x40, 0x80, 0xc0]),
            (2, _) => drop(payload.pop()),
            (3, _) => payload.resize(payload.len() + 300, 1),
            _ => {}
        }
        payload
    }

    /// Returns an IP packet around one of the rules of `reference`, with its header. Padding may follow it.
    pub(crate) fn generate_packet(
        &mut self,
        reference: &ReferenceFilter,
    ) -> (PacketHeader, Vec<u8>) {
        let index = self.rng.random_range(0..=reference.rules.len());
        let rule = reference.rules.values().nth(index);
        let matcher = rule
            .map(|(rule, _)| rule.matcher.clone())
            .unwrap_or_default();
        let mut header = self.generate_header(&matcher);
        if matcher.get_range(Field::DstPort).is_none() && header.protocol == protocol::TCP {
            header.dst_port = self.select_value(&[53, 53, 54]);
        }
        if let Some(set) = matcher
            .get_source_set_name()
            .and_then(|name| reference.sets.get(name))
        {
            self.aim_at_set(&mut header, set);
        }
        header.length = 0;
        let mut packet = Vec::new();
        let header_bytes = build_ip(&header, &mut packet);
        let payload = self.generate_payload(&header, matcher.get_deferred());
        // The link layer's padding is not a part of the payload.
        let length = header_bytes
            + payload
                .len()
                .saturating_sub(self.select_value(&[0, 0, 0, 1]));
        header.length = length.try_into().unwrap();
        packet.clear();
        build_ip(&header, &mut packet);
        packet.truncate(header_bytes);
        packet.extend(payload);
        (
            parse_frame(LinkType::RawIp, &packet).unwrap().header,
            packet,
        )
    }
}
