//! The history's form of a large policy. A policy with 10,000 prefixes takes about 100 kB, so a few
//! hundred whole copies would evict every earlier entry of their category.

use std::collections::BTreeSet;

use flooddrop_config::compute_list_digest;
use flooddrop_core::Policy;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

/// A longer list is described by its changes, and at most this many of those are named.
const MAX_LIST_LENGTH: usize = 16;
const DIGESTS_KEY: &str = "list_digests";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PolicySummary {
    /// The policy in JSON. Its long lists are replaced by their hashes, under [`DIGESTS_KEY`].
    settings: String,
    /// The length and the changes of each long list.
    pub(super) list_changes: String,
}

impl PolicySummary {
    /// Returns `None` if `policy` has no long list.
    pub(super) fn new(policy: &Policy, previous: Option<&Policy>) -> Option<Self> {
        let (mut settings, previous) = (json!(policy), json!(previous));
        let (mut descriptions, mut digests) = (Vec::new(), json!({}));
        settings.as_object_mut()?.retain(|key, value| {
            let list = value.as_array().filter(|list| list.len() > MAX_LIST_LENGTH);
            if let Some(list) = list {
                descriptions.push(describe_list(key, list, &previous[key]));
                digests[key] = compute_list_digest(value).into();
            }
            list.is_none()
        });
        settings[DIGESTS_KEY] = digests;
        (!descriptions.is_empty()).then(|| Self {
            settings: settings.to_string(),
            list_changes: descriptions.join("; "),
        })
    }

    /// Returns the policy without its long lists, and the hash of each of those by its key.
    pub(super) fn decode_settings(&self) -> (Value, Value) {
        let mut settings: Map<_, _> = self.settings.parse().unwrap_or_default();
        let digests = settings.shift_remove(DIGESTS_KEY);
        (settings.into(), digests.unwrap_or_else(|| json!({})))
    }

    pub(super) fn describes_policy(&self, policy: &Policy) -> bool {
        Self::new(policy, None).is_some_and(|other| other.settings == self.settings)
    }
}

fn describe_list(key: &str, list: &[Value], previous: &Value) -> String {
    let mut parts = vec![format!("{key} has {} entries", list.len())];
    if let Some(previous) = previous.as_array() {
        let [new, old] =
            [list, previous].map(|list| list.iter().map(Value::to_string).collect::<BTreeSet<_>>());
        for (verb, changed) in [
            ("added", new.difference(&old)),
            ("removed", old.difference(&new)),
        ] {
            let mut names: Vec<_> = changed.map(String::as_str).collect();
            let count = names.len();
            if count > MAX_LIST_LENGTH {
                names.splice(MAX_LIST_LENGTH.., ["..."]);
            }
            if count > 0 {
                parts.push(format!("{count} {verb} ({})", names.join(" ")));
            }
        }
    }
    parts.join(", ")
}
