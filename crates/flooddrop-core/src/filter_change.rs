//! The changes that a server's logic asks of its filter.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::source_set::{SourceSet, SourceSets};
use crate::{Mode, Prefix, Rule, RuleId};

/// One change to a filter. A batch of changes takes effect atomically.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FilterChange {
    /// Adds a rule, or replaces the one with its ID.
    Upsert {
        /// The rule.
        rule: Arc<Rule>,
        /// Whether this rule only counts, whatever the destination's mode. Ignored for `Allow`.
        observe: bool,
    },
    /// Removes a rule, if present.
    Remove(RuleId),
    /// Removes every rule, the allowlist included. Modes, tunnel sources, protected prefixes and sets stay.
    Clear,
    /// Sets the mode of every destination. No packet to an observed destination is dropped.
    SetModes {
        /// The mode of destinations outside `prefixes`.
        default: Mode,
        /// Modes by destination prefix. The longest wins.
        prefixes: Vec<(Prefix, Mode)>,
    },
    /// Sets the sources whose tunnel packets are classified by their inner header.
    SetTunnelSources(Vec<Prefix>),
    /// Sets the destinations whose packets a data plane may shed under overload. At first there are none.
    SetProtectedPrefixes(Vec<Prefix>),
    /// Replaces the addresses of one set for all of its rules, or removes the set.
    ReplaceSet(Arc<str>, Option<Arc<SourceSet>>),
    /// Replaces every set.
    ReplaceAllSets(SourceSets),
}
