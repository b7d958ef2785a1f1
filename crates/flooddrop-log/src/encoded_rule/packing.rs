//! Buffers of many rules, in which consecutive rules share their author, reason, times and feed.
//!
//! A buffer has its tails first, each after its length, and then the rest of each rule.

use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{Action, Match};

use super::{EncodedRule, HEADER_INVARIANT, Header, Partition};
use crate::FormatError;
use crate::format::decode_prefix;

/// The rules that share one buffer.
pub(crate) const RULES_PER_BUFFER: usize = 256;
/// A tail is stored only if it saves each rule this many bytes more than the previous one.
const MIN_TAIL_GAIN: usize = 8;
/// A length of two bytes precedes each tail, so no tail starts at 0.
const LENGTH_BYTES: usize = size_of::<u16>();

/// Returns the tail that starts at `offset` of `buffer`, or nothing if `offset` is 0.
pub(super) fn read_tail(buffer: &[u8], offset: u16) -> &[u8] {
    let (before, tail) = buffer.split_at(offset.into());
    let length = before.last_chunk().copied().unwrap_or_default();
    &tail[..u16::from_ne_bytes(length).into()]
}

/// The tails of one buffer.
#[derive(Default)]
struct TailWriter {
    bytes: Vec<u8>,
    last_offset: u16,
}

impl TailWriter {
    /// Returns the offset of a tail with which `rule` ends, or 0. It adds one if `next_rule` shares it.
    fn select_tail(&mut self, rule: &[u8], next_rule: &[u8]) -> u16 {
        let last_tail = read_tail(&self.bytes, self.last_offset);
        let body = decode_prefix::<Header>(rule).map_or(&[][..], |(_, body)| body);
        let fits = body.ends_with(last_tail);
        let min_length = MIN_TAIL_GAIN + last_tail.len() * usize::from(fits);
        let get_suffix = |length| body.len().checked_sub(length).map(|start| &body[start..]);
        // The match stays whole, so that decoding it needs no copy.
        if get_suffix(min_length).is_some_and(|suffix| next_rule.ends_with(suffix))
            && let Ok((_, fields)) = postcard::take_from_bytes::<(Action, Match)>(body)
            && let pairs = fields.iter().rev().zip(next_rule.iter().rev())
            && let length = pairs.take_while(|(left, right)| left == right).count()
            && length >= min_length
            && let Ok(offset) = u16::try_from(self.bytes.len() + LENGTH_BYTES)
            && let Ok(stored_length) = u16::try_from(length)
        {
            self.bytes.extend(stored_length.to_ne_bytes());
            self.bytes.extend_from_slice(&rule[rule.len() - length..]);
            self.last_offset = offset;
            return offset;
        }
        self.last_offset * u16::from(fits)
    }
}

impl EncodedRule {
    /// Copies up to [`RULES_PER_BUFFER`] `rules` to one buffer, and calls `consume` with each result.
    fn pack_rules(rules: &[(&[u8], Partition)], mut consume: impl FnMut(Self)) {
        if rules.is_empty() {
            return;
        }
        let mut tails = TailWriter::default();
        let mut parts = Vec::with_capacity(rules.len());
        for (index, &(bytes, partition)) in rules.iter().enumerate() {
            // The evidence of automatic rules differs, and looking for a tail would decode each.
            let tail_offset = if partition == Partition::OPERATOR {
                tails.select_tail(bytes, rules.get(index + 1).map_or(&[], |next| next.0))
            } else {
                0
            };
            let head = &bytes[..bytes.len() - read_tail(&tails.bytes, tail_offset).len()];
            parts.push(u8::try_from(head.len()).map(|length| (head, length, tail_offset)));
        }
        let head_bytes: usize = parts.iter().flatten().map(|part| part.0.len()).sum();
        let mut bytes = Vec::with_capacity(tails.bytes.len() + head_bytes);
        bytes.extend_from_slice(&tails.bytes);
        (parts.iter().flatten()).for_each(|part| bytes.extend_from_slice(part.0));
        let buffer = Arc::new(Bytes::from(bytes));
        let mut offset = u32::try_from(tails.bytes.len()).expect("tails have 16-bit offsets");
        for (part, &(bytes, partition)) in parts.into_iter().zip(rules) {
            consume(match part {
                Ok((_, head_length, tail_offset)) => {
                    let rule = Self {
                        buffer: Arc::clone(&buffer),
                        offset,
                        tail_offset,
                        head_length,
                        partition,
                    };
                    offset += u32::from(head_length);
                    rule
                }
                Err(_) => Self::from_vector(bytes.to_vec(), partition),
            });
        }
    }

    /// Like [`Self::from_slice`] for each of `rules`, but the results share a buffer.
    pub(crate) fn copy_together(
        rules: &[&[u8]],
        consume: impl FnMut(Self),
    ) -> Result<(), FormatError> {
        let mut parts = Vec::with_capacity(rules.len());
        for &bytes in rules {
            parts.push((bytes, Partition::from_rule(bytes)?));
        }
        Self::pack_rules(&parts, consume);
        Ok(())
    }

    /// Returns the rule that `append_rule` encodes for each of `items`, in buffers that they share.
    pub(crate) fn encode_together<T>(
        mut items: impl Iterator<Item = T>,
        mut append_rule: impl FnMut(&mut Vec<u8>, T),
    ) -> Vec<Self> {
        let (mut encoded, mut bytes, mut ranges) = (Vec::new(), Vec::new(), Vec::new());
        loop {
            for item in items.by_ref().take(RULES_PER_BUFFER) {
                let start = bytes.len();
                append_rule(&mut bytes, item);
                ranges.push(start..bytes.len());
            }
            let rules: Vec<_> = ranges.drain(..).map(|range| &bytes[range]).collect();
            Self::copy_together(&rules, |rule| encoded.push(rule)).expect(HEADER_INVARIANT);
            if rules.len() < RULES_PER_BUFFER {
                return encoded;
            }
            bytes.clear();
        }
    }

    pub(crate) fn shares_buffer(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.buffer, &other.buffer)
    }

    /// Returns whether `rules`, which share a buffer, use so much of it that moving them frees little.
    fn fill_buffer(rules: &[&mut Self]) -> bool {
        if let [rule] = rules {
            return rule.head_length == 0 && u8::try_from(rule.buffer.len()).is_err();
        }
        let head_bytes: usize = rules.iter().map(|rule| usize::from(rule.head_length)).sum();
        let used_bytes = head_bytes + rules[0].get_parts()[1].len();
        rules.len() >= RULES_PER_BUFFER / 2 && used_bytes * 8 >= rules[0].buffer.len() * 7
    }

    /// Moves `rules` to one new buffer, except those that already fill one.
    pub(crate) fn repack_rules(rules: &mut [&mut Self]) {
        let mut moved: Vec<_> = rules
            .chunk_by_mut(|left, right| left.shares_buffer(right))
            .filter(|run| !Self::fill_buffer(run))
            .flatten()
            .collect();
        if moved.is_empty() {
            return;
        }
        let mut bytes = Vec::with_capacity(moved.iter().map(|rule| rule.count_bytes()).sum());
        for rule in &moved {
            rule.append_bytes(&mut bytes);
        }
        let (mut remainder, mut parts) = (&bytes[..], Vec::with_capacity(moved.len()));
        for rule in &moved {
            let rule_bytes;
            (rule_bytes, remainder) = remainder.split_at(rule.count_bytes());
            parts.push((rule_bytes, rule.partition));
        }
        let mut targets = moved.iter_mut();
        Self::pack_rules(&parts, |rule| {
            ***targets.next().expect("each part has a target") = rule;
        });
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Origin, Rule, RuleId};

    use super::*;
    use crate::format::append_value;

    fn build_rule(number: u32, reason: &str) -> Rule {
        let matcher = format!("src_addr={}", std::net::Ipv4Addr::from(number));
        let id = RuleId::Global(number.into());
        let mut rule = Rule::new(id, Origin::Operator, Action::Drop, matcher.parse().unwrap());
        rule.author.reason = Some(reason.into());
        rule
    }

    #[test]
    fn packed_rules_keep_their_bytes_and_store_a_common_reason_once() {
        // Alternating reasons share nothing, and the longest ones exhaust the offsets of tails.
        for (reason_length, run_length) in [(0, 256), (40, 1), (40, 100), (300, 1), (1000, 2)] {
            let build_listed_rule = |number: u32| {
                let letter = char::from(b'a' + u8::try_from(number / run_length % 26).unwrap());
                build_rule(number, &letter.to_string().repeat(reason_length))
            };
            let rules: Vec<_> = (0..600).map(build_listed_rule).collect();
            let mut packed = EncodedRule::encode_together(rules.iter(), |bytes, rule| {
                append_value(bytes, rule);
            });
            for _ in 0..2 {
                for (encoded, rule) in packed.iter().zip(&rules) {
                    assert_eq!(*encoded, EncodedRule::from(rule));
                    assert_eq!(encoded.decode(), *rule);
                    assert_eq!(encoded.decode_match().1, rule.matcher);
                    assert_eq!(encoded.with_next_version().decode().author, rule.author);
                }
                EncodedRule::repack_rules(&mut packed.iter_mut().step_by(3).collect::<Vec<_>>());
            }
            if run_length == 100 {
                assert!(packed[1].buffer.len() < RULES_PER_BUFFER * 20);
            }
        }
    }
}
