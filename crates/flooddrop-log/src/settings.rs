//! The parts of the log's state that few batches change.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;

use flooddrop_core::{Endpoint, FeatureLevel, Policy, Revision, RuleId, ServerId, SiteId};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::cursor::Lineage;
use crate::request::upload::{PartId, UploadedRules};
use crate::{
    Blackhole, BlackholeEndCause, Cursor, Directory, DirectoryChange, EpochTail, NamedToken,
    Suppression, TokenVerifier,
};

/// Each adds up to 14 KB to a snapshot.
const MAX_EPOCH_TAILS: usize = 8;

/// The number of agents at each site, from the inventory. It sets the quorum after a reboot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SiteSizes {
    /// Higher in each later inventory, so that a replica with an old configuration changes nothing.
    pub generation: u64,
    /// The agents of each site.
    pub server_counts: BTreeMap<SiteId, u32>,
}

impl SiteSizes {
    pub(crate) fn replaces(&self, other: &Self) -> bool {
        !self.server_counts.is_empty()
            && (self.generation > other.generation || other.server_counts.is_empty())
    }
}

/// A long list that is saved, and whose changes are being written.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnfinishedList {
    /// The ID of the request.
    pub id: u64,
    /// The feeds that it changes.
    pub feeds: BTreeSet<Arc<str>>,
    /// Whether it changes an allowlist entry.
    pub changes_allowlist: bool,
    /// The number of its changes.
    pub change_count: usize,
}

/// A change to one of the settings that feature level 2 or a later one added.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Setting {
    /// The feature level was raised.
    FeatureLevel(FeatureLevel),
    /// The site sizes were replaced.
    SiteSizes(Arc<SiteSizes>),
    /// A named token was created.
    TokenCreated(Arc<NamedToken>),
    /// The token with this name was revoked.
    TokenRevoked(Arc<str>),
    /// Log time is now this many milliseconds behind the wall clock. Needs feature level 3.
    ClockOffset(u64),
    /// The previous epoch ended with these positions. Needs feature level 3.
    EpochEnded(Arc<EpochTail>),
    /// A blackhole was added, or got a new TTL. Needs feature level 4.
    BlackholeAdded(Arc<Blackhole>),
    /// The blackhole of this address ended. Needs feature level 4.
    BlackholeEnded(IpAddr, BlackholeEndCause),
    /// These rules of an import arrived, and have no effect yet. Needs feature level 4.
    PartUploaded(UploadedRules),
    /// These parts of an import were committed, or have expired. Needs feature level 4.
    PartsReleased(Arc<[PartId]>),
    /// The directory changed. Needs feature level 4.
    Directory(Arc<DirectoryChange>),
    /// The changes of this list follow, between those of other writes. Needs feature level 4.
    ListStarted(Arc<UnfinishedList>),
    /// The list with this ID is complete. Needs feature level 4.
    ListFinished(u64),
    /// A set was created, or got other addresses. Needs feature level 4.
    SetReplaced(Box<crate::NamedSet>),
    /// The set with this name was removed. Needs feature level 4.
    SetRemoved(Arc<str>),
    /// The fleet's operator tokens have these public keys. Needs feature level 4.
    OperatorKeys(Arc<[TokenVerifier]>),
}

impl Setting {
    /// Drops the addresses of a set, which a record of past changes must not keep in memory.
    pub fn release_content(&mut self) {
        if let Self::SetReplaced(set) = self {
            set.content = Arc::default();
        }
    }

    /// Returns whether the change only prepares or delimits an import, so that history omits it.
    pub const fn is_upload(&self) -> bool {
        matches!(
            self,
            Self::PartUploaded(_)
                | Self::PartsReleased(_)
                | Self::ListStarted(_)
                | Self::ListFinished(_)
        )
    }
}

/// The sentence that history shows.
impl fmt::Display for Setting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::FeatureLevel(level) => {
                write!(formatter, "the feature level was raised to {level}")
            }
            Self::SiteSizes(sizes) => {
                let counts = &sizes.server_counts;
                let server_count: u64 = counts.values().copied().map(u64::from).sum();
                write!(
                    formatter,
                    "the inventory has {server_count} servers at {} sites",
                    counts.len()
                )
            }
            Self::Directory(change) => change.fmt(formatter),
            Self::TokenCreated(token) => write!(formatter, "token {} was created", token.spec.name),
            Self::SetReplaced(set) => {
                write!(
                    formatter,
                    "set {} now has {} entries",
                    set.name, set.entry_count
                )
            }
            Self::SetRemoved(name) => write!(formatter, "set {name} was removed"),
            Self::TokenRevoked(name) => write!(formatter, "token {name} was revoked"),
            Self::BlackholeAdded(blackhole) => {
                let ttl_ms =
                    (blackhole.expires_at_unix_ms).saturating_sub(blackhole.created_at_unix_ms);
                write!(
                    formatter,
                    "{} was blackholed for {} s",
                    blackhole.address,
                    ttl_ms.div_ceil(1000)
                )
            }
            Self::BlackholeEnded(address, cause) => {
                write!(formatter, "the blackhole of {address} {cause}")
            }
            Self::PartUploaded(rules) => {
                write!(
                    formatter,
                    "{} rules of an import were uploaded",
                    rules.rule_count
                )
            }
            Self::PartsReleased(ids) => {
                write!(
                    formatter,
                    "{} uploaded parts of an import were released",
                    ids.len()
                )
            }
            Self::ListStarted(list) => {
                write!(
                    formatter,
                    "a list of {} changes was saved",
                    list.change_count
                )
            }
            Self::OperatorKeys(keys) => {
                write!(
                    formatter,
                    "the number of the fleet's operator tokens is now {}",
                    keys.len()
                )
            }
            Self::ListFinished(_) => formatter.write_str("the changes of a list were written"),
            Self::EpochEnded(tail) => write!(
                formatter,
                "the recovery kept the changes up to revision {}",
                tail.get_last_revision()
            ),
            Self::ClockOffset(offset_ms) => write!(
                formatter,
                "expiry times moved, because log time is now {} s behind the wall clock",
                offset_ms / 1000
            ),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Settings {
    pub(crate) lineage: Lineage,
    pub(crate) policy: Arc<Policy>,
    #[serde(
        serialize_with = "serialize_extended",
        deserialize_with = "deserialize_extended"
    )]
    pub(crate) extended: ExtendedSettings,
    pub(crate) suppressions: BTreeMap<RuleId, Suppression>,
    pub(crate) revoked_servers: BTreeSet<ServerId>,
    pub(crate) replicas: Vec<Endpoint>,
}

/// At feature level 1 only `policy_revision` is encoded. At level 2, [`LEVEL_2_MARKER`] takes its
/// position, and the struct follows. From level 3 on, `level_3` follows that, and so on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ExtendedSettings {
    pub(crate) policy_revision: Revision,
    pub(crate) feature_level: FeatureLevel,
    pub(crate) site_sizes: Arc<SiteSizes>,
    pub(crate) tokens: Arc<TokenTable>,
    #[serde(skip)]
    pub(crate) level_3: Level3Settings,
    #[serde(skip)]
    pub(crate) level_4: Level4Settings,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Level3Settings {
    pub(crate) clock_offset_ms: u64,
    /// The tokens that were valid before a restore, and that its backup lacked.
    pub(crate) lost_tokens: Arc<[TokenVerifier]>,
    /// The last epoch and revision below level 3.
    pub(crate) upgrade_position: (u64, Revision),
    /// The epoch that created each token, unless that was below level 3.
    pub(crate) token_epochs: Arc<BTreeMap<Arc<str>, u64>>,
    /// Those of the last ended epochs, newest first.
    pub(crate) epoch_tails: Vec<Arc<EpochTail>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Level4Settings {
    pub(crate) blackholes: BTreeMap<IpAddr, Arc<Blackhole>>,
    pub(crate) sets: Arc<crate::SetTable>,
    pub(crate) uploaded_rules: Arc<BTreeMap<PartId, UploadedRules>>,
    pub(crate) directory: Option<Arc<Directory>>,
    pub(crate) operator_keys: Arc<[TokenVerifier]>,
    pub(crate) unfinished_lists: Vec<Arc<UnfinishedList>>,
    pub(crate) started_list_count: u64,
}

/// The named tokens by name.
pub type TokenTable = BTreeMap<Arc<str>, Arc<NamedToken>>;

/// Returns the token whose secret is `secret`, even if it has expired.
pub fn find_token<'a>(tokens: &'a TokenTable, secret: &str) -> Option<&'a Arc<NamedToken>> {
    let secret_hash = crate::token::hash_secret(secret);
    tokens
        .values()
        .find(|token| token.spec.verifier.secret_hash == secret_hash)
}

impl ExtendedSettings {
    /// Applies the change that follows `cursor`.
    pub(crate) fn apply_setting(&mut self, setting: &Setting, cursor: Cursor) {
        let has_level_3 = self.feature_level >= FeatureLevel::V3;
        match setting {
            Setting::FeatureLevel(level) => {
                if !has_level_3 && *level >= FeatureLevel::V3 {
                    self.level_3.upgrade_position = (cursor.epoch, cursor.revision);
                }
                self.feature_level = *level;
            }
            Setting::SiteSizes(sizes) => self.site_sizes = Arc::clone(sizes),
            Setting::TokenCreated(token) => {
                Arc::make_mut(&mut self.tokens)
                    .insert(Arc::clone(&token.spec.name), Arc::clone(token));
                if has_level_3 {
                    Arc::make_mut(&mut self.level_3.token_epochs)
                        .insert(Arc::clone(&token.spec.name), cursor.epoch);
                }
            }
            Setting::ClockOffset(offset_ms) => self.level_3.clock_offset_ms = *offset_ms,
            Setting::EpochEnded(tail) => {
                self.level_3.epoch_tails.insert(0, Arc::clone(tail));
                self.level_3.epoch_tails.truncate(MAX_EPOCH_TAILS);
            }
            Setting::BlackholeAdded(blackhole) => {
                (self.level_4.blackholes).insert(blackhole.address, Arc::clone(blackhole));
            }
            Setting::BlackholeEnded(address, _) => {
                self.level_4.blackholes.remove(address);
            }
            Setting::PartUploaded(rules) => {
                Arc::make_mut(&mut self.level_4.uploaded_rules).insert(rules.id, rules.clone());
            }
            Setting::PartsReleased(ids) => {
                let uploaded_rules = Arc::make_mut(&mut self.level_4.uploaded_rules);
                ids.iter().for_each(|id| drop(uploaded_rules.remove(id)));
            }
            Setting::Directory(change) => {
                Arc::make_mut(self.level_4.directory.get_or_insert_default()).apply_change(change);
            }
            Setting::OperatorKeys(keys) => self.level_4.operator_keys = Arc::clone(keys),
            Setting::ListStarted(list) => {
                self.level_4.unfinished_lists.push(Arc::clone(list));
                self.level_4.started_list_count = self.level_4.started_list_count.wrapping_add(1);
            }
            Setting::ListFinished(id) => self.level_4.unfinished_lists.retain(|it| it.id != *id),
            Setting::SetReplaced(set) => {
                Arc::make_mut(&mut self.level_4.sets)
                    .insert(Arc::clone(&set.name), (**set).clone());
            }
            Setting::SetRemoved(name) => drop(Arc::make_mut(&mut self.level_4.sets).remove(name)),
            Setting::TokenRevoked(name) => {
                Arc::make_mut(&mut self.tokens).remove(name);
                Arc::make_mut(&mut self.level_3.token_epochs).remove(name);
            }
        }
    }
}

/// No log reaches this revision.
const LEVEL_2_MARKER: Revision = Revision(u64::MAX);

fn serialize_extended<S: Serializer>(
    settings: &ExtendedSettings,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if settings.feature_level == FeatureLevel::V1 {
        settings.policy_revision.serialize(serializer)
    } else if settings.feature_level == FeatureLevel::V2 {
        (LEVEL_2_MARKER, settings).serialize(serializer)
    } else if settings.feature_level == FeatureLevel::V3 {
        (LEVEL_2_MARKER, settings, &settings.level_3).serialize(serializer)
    } else {
        (
            LEVEL_2_MARKER,
            settings,
            &settings.level_3,
            &settings.level_4,
        )
            .serialize(serializer)
    }
}

fn deserialize_extended<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<ExtendedSettings, D::Error> {
    struct SettingsVisitor;

    impl<'de> Visitor<'de> for SettingsVisitor {
        type Value = ExtendedSettings;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("the policy's revision, or a marker and the settings of level 2")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Self::Value, A::Error> {
            let settings = match sequence.next_element()? {
                Some(LEVEL_2_MARKER) => sequence.next_element()?,
                revision => revision.map(|policy_revision| ExtendedSettings {
                    policy_revision,
                    ..ExtendedSettings::default()
                }),
            };
            let mut settings = settings.ok_or_else(|| Error::invalid_length(0, &self))?;
            if settings.feature_level >= FeatureLevel::V3 {
                let level_3 = sequence.next_element()?;
                settings.level_3 = level_3.ok_or_else(|| Error::invalid_length(2, &self))?;
            }
            if settings.feature_level >= FeatureLevel::V4 {
                let level_4 = sequence.next_element()?;
                settings.level_4 = level_4.ok_or_else(|| Error::invalid_length(3, &self))?;
            }
            Ok(settings)
        }
    }

    deserializer.deserialize_tuple(4, SettingsVisitor)
}
