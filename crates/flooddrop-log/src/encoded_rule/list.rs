//! A list of rules that takes two bytes for each rule that follows another in its buffer.

use super::{EncodedRule, Partition};

/// Rules that are consecutive in one buffer, and have the same tail.
#[derive(Clone, Debug)]
struct Run {
    first: EncodedRule,
    /// One above the index of the last rule.
    end_index: usize,
}

/// An immutable list that shares the bytes of its rules. A table's rules form long runs.
#[derive(Clone, Debug, Default)]
pub struct RuleList {
    runs: Vec<Run>,
    /// The head length and the partition of each rule.
    rules: Vec<(u8, Partition)>,
}

impl RuleList {
    /// Returns the number of rules.
    pub const fn len(&self) -> usize {
        self.rules.len()
    }

    /// Returns whether there is no rule.
    pub const fn is_empty(&self) -> bool {
        self.rules.is_empty()
    }

    /// Returns the rules, in order.
    pub fn iter(&self) -> impl Iterator<Item = EncodedRule> {
        let (mut run_index, mut offset) = (0, 0);
        let rules = self.rules.iter().enumerate();
        rules.map(move |(index, &(head_length, partition))| {
            if index == self.runs[run_index].end_index {
                (run_index, offset) = (run_index + 1, 0);
            }
            let mut rule = self.runs[run_index].first.clone();
            (rule.offset, rule.head_length) = (rule.offset + offset, head_length);
            rule.partition = partition;
            offset += u32::from(head_length);
            rule
        })
    }
}

impl FromIterator<EncodedRule> for RuleList {
    fn from_iter<I: IntoIterator<Item = EncodedRule>>(rules: I) -> Self {
        let (mut list, mut next_offset) = (Self::default(), 0);
        for rule in rules {
            list.rules.push((rule.head_length, rule.partition));
            let (end_index, start) = (list.rules.len(), u64::from(rule.offset));
            let is_next =
                std::mem::replace(&mut next_offset, start + u64::from(rule.head_length)) == start;
            match list.runs.last_mut() {
                Some(run)
                    if is_next
                        && run.first.shares_buffer(&rule)
                        && run.first.tail_offset == rule.tail_offset =>
                {
                    run.end_index = end_index;
                }
                _ => list.runs.push(Run {
                    first: rule,
                    end_index,
                }),
            }
        }
        list.runs.shrink_to_fit();
        list.rules.shrink_to_fit();
        list
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Action, Match, Origin, Rule, RuleId};

    use super::*;
    use crate::format::append_value;

    #[test]
    fn list_returns_its_rules_and_stores_consecutive_ones_as_one_run() {
        let rules = EncodedRule::encode_together(0..1000, |bytes, number| {
            let origin = [Origin::Operator, Origin::Automatic][usize::from(number % 300 > 250)];
            let mut rule = Rule::new(
                RuleId::Global(number),
                origin,
                Action::Drop,
                Match::default(),
            );
            rule.author.reason = Some(format!("the list with the number {}", number / 400).into());
            append_value(bytes, &rule);
        });
        assert!(rules.iter().cloned().collect::<RuleList>().runs.len() < 20);
        let mut mixed: Vec<_> = rules
            .iter()
            .rev()
            .step_by(7)
            .chain(&rules)
            .cloned()
            .collect();
        mixed.splice(500..503, vec![rules[0].with_next_version(); 2]);
        let list: RuleList = mixed.iter().cloned().collect();
        assert_eq!(list.len(), mixed.len());
        for (listed, rule) in list.iter().zip(&mixed) {
            assert_eq!((&listed, listed.partition), (rule, rule.partition));
        }
    }
}
