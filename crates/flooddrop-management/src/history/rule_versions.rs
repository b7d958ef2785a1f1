//! The versions that rules had at a past time.

use std::collections::HashSet;
use std::sync::Arc;

use flooddrop_log::EncodedRule;

use super::{Category, HistorySearch, HistoryService, Subject};
use crate::rule_search::Term;
use crate::view::{EventType, RuleChange};

impl HistoryService {
    /// Corrects `rules`, whose latest versions match `terms`, for the updates since `unix_ms`: the
    /// result has the versions that matched at that time.
    pub(crate) async fn restore_rule_versions(
        self: &Arc<Self>,
        mut rules: Vec<EncodedRule>,
        terms: Vec<Term>,
        unix_ms: u64,
    ) -> Vec<EncodedRule> {
        self.run_search(move |history| {
            let (mut updated_ids, mut restored_ids) = (HashSet::new(), HashSet::new());
            history.visit_changes(Category::Operator, [Some(unix_ms), None], |change| {
                if change.event_type == EventType::Update {
                    updated_ids.insert(change.rule.decode_id());
                }
            });
            if updated_ids.is_empty() {
                return rules;
            }
            let mut versions = Vec::new();
            // An update makes an automatic rule the operator's, so its automatic versions are older.
            for category in [Category::Operator, Category::Automatic] {
                history.visit_changes(
                    category,
                    [None, Some(unix_ms.saturating_sub(1))],
                    |RuleChange { rule, .. }| {
                        if let Some(id) = updated_ids.take(&rule.decode_id()) {
                            restored_ids.insert(id);
                            versions.extend(
                                terms
                                    .iter()
                                    .all(|term| term.matches_rule(rule))
                                    .then(|| rule.clone()),
                            );
                        }
                    },
                );
            }
            rules.retain(|rule| !restored_ids.contains(&rule.decode_id()));
            rules.extend(versions);
            rules
        })
        .await
    }

    /// Calls `visit` for each change of a rule in the interval, newest first.
    fn visit_changes(
        &self,
        category: Category,
        [since_unix_ms, until_unix_ms]: [Option<u64>; 2],
        mut visit: impl FnMut(&RuleChange),
    ) {
        let search = HistorySearch {
            category: Some(category),
            since_unix_ms,
            until_unix_ms,
            ..HistorySearch::default()
        };
        self.visit_entries(search, |entry| {
            if let Subject::Rule(change) = &entry.subject {
                visit(change);
            }
        });
    }
}
