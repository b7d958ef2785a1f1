//! A long list of rules or a large set, sent in parts that have no effect until one short operation commits them.
//!
//! One entry with the whole list would hold up every urgent change behind it, on each link of the
//! fleet. `journal/paced-imports.md` has the alternatives.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::Action;
use flooddrop_core::source_set::SourceSet;
use serde::{Deserialize, Serialize};

use super::{Operation, RuleSpec};
use crate::SetSpec;

/// A part takes the leader about 30 ms on a 20 Mbit/s link, with four followers and 16 streams.
const PART_BYTES: usize = 8 << 10;

/// The hash of an encoded [`Operation::UploadPart`], so that no other part can take its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartId([u8; 16]);

impl PartId {
    pub(crate) fn new(encoded_operation: &[u8]) -> Self {
        Self(blake3::hash(encoded_operation).as_bytes().as_chunks().0[0])
    }
}

/// The rules of one feed, or of none.
pub(crate) type RuleList = (Option<Arc<str>>, Vec<RuleSpec>);

/// The attempts that share their parts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum UploadScope {
    /// Only the request with this ID.
    Request(u64),
    /// Those with this hash of an idempotency key and this named token, if any.
    Key(u64, Option<Arc<str>>),
}

/// Consecutive rules of an import or of a feed's replacement, or one chunk of a set.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RulePart {
    /// With `index`, it gives equal rules of different requests or positions different IDs.
    pub(crate) scope: UploadScope,
    pub(crate) index: usize,
    /// The [`crate::Preconditions::fingerprint`] of the whole request.
    pub(crate) fingerprint: u64,
    pub(crate) lists: Vec<(RuleList, ListLength)>,
    /// The name of a set, and its chunk with `index`.
    pub(crate) set_chunk: Option<(Arc<str>, Bytes)>,
}

/// The rules of a list in all of its parts, by which the log can refuse it at the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ListLength {
    pub(crate) allowlist_count: u32,
    pub(crate) other_count: u32,
}

impl ListLength {
    fn new(specs: &[RuleSpec]) -> Self {
        let allowlist_count = specs.iter().filter(|it| it.action == Action::Allow).count();
        let [allowlist_count, other_count] = [allowlist_count, specs.len() - allowlist_count]
            .map(|count| u32::try_from(count).unwrap_or(u32::MAX));
        Self {
            allowlist_count,
            other_count,
        }
    }
}

/// The rules of a part that every server holds: those that the commit will probably create.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UploadedRules {
    pub(crate) id: PartId,
    pub(crate) rule_count: usize,
    /// For each rule, its encoded action and match as a byte string, then its TTL, mode and sites.
    /// Or, without rules, a set's chunk.
    pub(crate) entries: Bytes,
}

/// The operation whose rules were uploaded.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum UploadKind {
    /// [`Operation::Import`].
    Import,
    /// [`Operation::ImportWithFeeds`].
    ImportWithFeeds,
    /// [`Operation::ReplaceFeed`] of this feed.
    ReplaceFeed(Arc<str>),
    /// [`Operation::ReplaceSet`], without the addresses.
    ReplaceSet(SetSpec),
}

impl UploadKind {
    /// Separates a write of many rules into its kind and its lists, or returns any other operation.
    pub(crate) fn split_operation(operation: &mut Operation) -> Option<(Self, Vec<RuleList>)> {
        use std::mem::take;
        Some(match operation {
            Operation::Import(rules) => (Self::Import, vec![(None, take(rules))]),
            Operation::ImportWithFeeds { rules, feeds } => {
                let feeds = take(feeds)
                    .into_iter()
                    .map(|(name, rules)| (Some(name), rules));
                let lists = [(None, take(rules))].into_iter().chain(feeds);
                (Self::ImportWithFeeds, lists.collect())
            }
            Operation::ReplaceFeed { name, rules } => {
                let list = (Some(Arc::clone(name)), take(rules));
                (Self::ReplaceFeed(Arc::clone(name)), vec![list])
            }
            _ => return None,
        })
    }

    /// Returns whether an operation of this kind has a list for `feed`.
    pub(crate) fn includes_list(&self, feed: Option<&Arc<str>>) -> bool {
        match self {
            Self::Import => feed.is_none(),
            Self::ImportWithFeeds => true,
            Self::ReplaceSet(_) => false,
            Self::ReplaceFeed(name) => feed == Some(name),
        }
    }

    /// Reverses [`split_into_parts`]. Lists that this kind does not have are ignored.
    pub(crate) fn join_parts(
        &self,
        mut lists: BTreeMap<Option<Arc<str>>, Vec<RuleSpec>>,
        set_chunks: Vec<Bytes>,
    ) -> Operation {
        let mut take_list = |name| lists.remove(&name).unwrap_or_default();
        match self {
            Self::Import => Operation::Import(take_list(None)),
            Self::ReplaceSet(spec) => Operation::ReplaceSet(SetSpec {
                content: SourceSet::from_chunks(set_chunks).into(),
                ..spec.clone()
            }),
            Self::ReplaceFeed(name) => Operation::ReplaceFeed {
                name: Arc::clone(name),
                rules: take_list(Some(Arc::clone(name))),
            },
            Self::ImportWithFeeds => Operation::ImportWithFeeds {
                rules: take_list(None),
                feeds: (lists
                    .into_iter()
                    .filter_map(|(name, rules)| Some((name?, rules))))
                .collect(),
            },
        }
    }
}

/// Moves the rules or addresses of `operation` into parts, if it has any. Equal arguments give equal
/// parts, so a retry finds those of its predecessor.
pub(crate) fn split_into_parts(
    operation: &mut Operation,
    scope: &UploadScope,
    fingerprint: u64,
) -> Option<(UploadKind, Vec<RulePart>)> {
    let Operation::ReplaceSet(spec) = operation else {
        let (kind, lists) = UploadKind::split_operation(operation)?;
        return Some((kind, build_list_parts(scope, fingerprint, lists)));
    };
    let content = std::mem::take(&mut spec.content);
    let parts = (content.chunks().iter().enumerate()).map(|(index, chunk)| RulePart {
        scope: scope.clone(),
        index,
        fingerprint,
        lists: Vec::new(),
        set_chunk: Some((Arc::clone(&spec.name), chunk.clone())),
    });
    Some((UploadKind::ReplaceSet(spec.clone()), parts.collect()))
}

fn build_list_parts(scope: &UploadScope, fingerprint: u64, lists: Vec<RuleList>) -> Vec<RulePart> {
    let (mut parts, mut byte_count) = (Vec::<RulePart>::new(), PART_BYTES);
    for (name, specs) in lists {
        let length = ListLength::new(&specs);
        let mut specs = specs.into_iter().peekable();
        loop {
            if byte_count >= PART_BYTES {
                let (index, lists) = (parts.len(), Vec::new());
                parts.push(RulePart {
                    scope: scope.clone(),
                    index,
                    fingerprint,
                    lists,
                    set_chunk: None,
                });
                byte_count = 0;
            }
            byte_count += name.as_deref().map_or(0, str::len);
            let mut list = Vec::new();
            while let Some(spec) = specs.next_if(|_| byte_count < PART_BYTES) {
                byte_count += postcard::serialized_size(&spec).unwrap_or(PART_BYTES);
                list.push(spec);
            }
            if let Some(part) = parts.last_mut() {
                part.lists.push(((name.clone(), list), length));
            }
            if specs.peek().is_none() {
                break;
            }
        }
    }
    parts
}
