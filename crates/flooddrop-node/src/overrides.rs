//! Operator overrides of one server or one site. They do not use the log.
//!
//! The overrides are an observed-remove set. A target has one register for each process that has set
//! it, and is in force while any of them is set. A clear ends only the registers that its server has
//! seen, so no clock orders concurrent writes. The site's registers travel with the digest repair.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use flooddrop_core::{Author, Match, MonotonicTime, Origin, Rule, RuleId, ServerId, SiteId};
use flooddrop_log::EncodedRule;
use serde::{Deserialize, Serialize};

use crate::format::{decode_value, encode_value, hash_value};

/// The most overrides in force in each scope.
pub const MAX_OVERRIDES: usize = 64;
/// Cleared overrides are remembered up to this total, so that a peer cannot bring them back.
const MAX_REGISTERS: usize = 4 * MAX_OVERRIDES;
/// Beyond those, this many clears are remembered in about 10 bytes each, which peers do not fetch.
const MAX_EVICTED_CLEARS: usize = 16_384;
/// An override must fit in one datagram.
const MAX_AUTHOR_BYTES: usize = 1024;

/// Where an override applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OverrideScope {
    /// The server that received the request.
    Server,
    /// Every server of its site.
    Site,
}

/// What an override does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OverrideTarget {
    /// No packet is dropped.
    DisableAll,
    /// The rule drops no packet. See also [`Override::matcher`].
    DisableRule(RuleId),
    /// Servers that are waiting for the log enforce their stored rules. It has no effect on a
    /// process that starts later.
    TrustDisk,
}

/// An override in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Override {
    /// Where it applies.
    pub scope: OverrideScope,
    /// What it does.
    pub target: OverrideTarget,
    /// The match of a disabled automatic rule. Automatic rules that overlap it are disabled too,
    /// since each site derives its own variant of a flood's rule.
    #[serde(rename = "match")]
    pub matcher: Option<Match>,
    /// Who set it, and why.
    pub author: Author,
    /// When it was set.
    pub created_at_unix_ms: u64,
}

/// Returns [`Override::matcher`] for `rule`. A widened rule has local copies only for its victim.
pub(crate) fn find_derived_match(rule: &EncodedRule) -> Option<Match> {
    let Rule {
        mut matcher,
        evidence,
        origin,
        ..
    } = rule.decode();
    if origin == Origin::Operator
        && let Some(victim) = evidence
            .filter(|_| rule.is_updated_automatic_rule())?
            .victim
        && matcher
            .dst_addr
            .is_none_or(|prefix| prefix != victim && prefix.covers(&victim))
    {
        let [_, source] = matcher.get_address_ranges();
        matcher.set_address_ranges([Some(victim.into()), source]);
    }
    Some(matcher)
}

/// An override was not set or cleared.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OverrideError {
    /// The target names a rule that this server does not hold.
    #[error("rule {0} is unknown or has ended")]
    UnknownRule(RuleId),
    /// The server has no stored state to trust.
    #[error("this server has no stored rules to trust")]
    EmptyDisk,
    /// There is no such override to clear.
    #[error("no override with this scope and target is set")]
    NotSet,
    /// The scope has [`MAX_OVERRIDES`] overrides.
    #[error("the scope has the limit of {MAX_OVERRIDES} overrides")]
    Limit,
    /// The author's user and reason are too long.
    #[error("user and reason have {0} bytes together, but the limit is {MAX_AUTHOR_BYTES}")]
    AuthorTooLong(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OverrideRegister {
    pub(crate) value: Override,
    pub(crate) is_set: bool,
    /// The site's round at the write, and the server that took the request.
    pub(crate) stamp: (u64, ServerId),
}

/// Identifies a register among those of its target, and orders the writes to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RegisterVersion {
    /// The only process that sets the register. Any process may clear it.
    writer_id: u64,
    sequence: u64,
}

impl RegisterVersion {
    /// Up to 0.2.0, a target had one register, whose writes were ordered by their rounds.
    pub(crate) const fn from_unversioned(register: &OverrideRegister) -> Self {
        Self {
            writer_id: 0,
            sequence: register.stamp.0,
        }
    }
}

/// The scope, the target and [`RegisterVersion::writer_id`].
type RegisterKey = (OverrideScope, OverrideTarget, u64);
pub(crate) type VersionedRegister = (RegisterVersion, OverrideRegister);
/// The round of the latest write to the site's registers and their hash, if there are any.
pub(crate) type OverrideVersion = Option<(u64, u64)>;
/// The hash of the [`RegisterKey`] and the sequence of each evicted clear, oldest first.
type EvictedClears = VecDeque<(u64, u64)>;

const fn get_key((version, register): &VersionedRegister) -> RegisterKey {
    (
        register.value.scope,
        register.value.target,
        version.writer_id,
    )
}

/// Of two writes to one register, the higher wins. A clear and a set with equal sequences are
/// concurrent, so the set wins.
const fn get_precedence((version, register): &VersionedRegister) -> (u64, bool, (u64, ServerId)) {
    (version.sequence, register.is_set, register.stamp)
}

#[derive(Debug, Default)]
pub(crate) struct Overrides {
    registers: BTreeMap<RegisterKey, VersionedRegister>,
    /// The registers that were fetched from peers that may belong to another fleet. They are not stored.
    unconfirmed_keys: BTreeSet<RegisterKey>,
    evicted_clears: EvictedClears,
    writer_id: u64,
    /// Exceeds the sequence of every earlier set by this process, whose register may have been evicted.
    next_sequence: u64,
    /// A time, and the age at that time of the site's latest `trust-disk` write. It is not stored.
    trust_age: Option<(MonotonicTime, Duration)>,
    site_digest: u64,
    site_changed_round: u64,
    /// Whether the stored registers were unreadable, and no override has been set since.
    is_lost: bool,
}

impl Overrides {
    /// Restores the result of [`Self::encode_registers`], unless it was stored at another site.
    /// `writer_id` must be unique to this process.
    pub(crate) fn restore(stored: Option<&[u8]>, site: SiteId, writer_id: u64) -> Self {
        let mut overrides = Self {
            writer_id,
            ..Self::default()
        };
        let Some(bytes) = stored else {
            return overrides;
        };
        let Some(registers) = decode_value::<Vec<OverrideRegister>>(bytes) else {
            tracing::error!("the stored overrides are corrupt");
            overrides.is_lost = true;
            return overrides;
        };
        // The first release did not store the site, but the author of an override in force has it.
        let author_site = registers
            .iter()
            .find_map(|register| register.is_set.then_some(register.value.author.site));
        let stored_site =
            decode_value::<(Vec<OverrideRegister>, SiteId)>(bytes).map(|(_, site)| site);
        match stored_site.or(author_site) {
            Some(other_site) if other_site != site => {
                tracing::warn!(%other_site, "ignoring overrides that were stored at another site");
            }
            _ => {
                let stored =
                    decode_value::<(Vec<OverrideRegister>, SiteId, Vec<RegisterVersion>)>(bytes);
                let mut versions = stored.into_iter().flat_map(|(_, _, versions)| versions);
                for register in registers {
                    let version = versions
                        .next()
                        .unwrap_or(RegisterVersion::from_unversioned(&register));
                    overrides.merge_register((version, register), true);
                }
                let stored =
                    decode_value::<(Vec<OverrideRegister>, SiteId, Vec<RegisterVersion>, _)>(bytes);
                overrides.evicted_clears = stored.map(|(.., clears)| clears).unwrap_or_default();
            }
        }
        overrides
    }

    pub(crate) fn encode_registers(&self, site: SiteId) -> Vec<u8> {
        let (versions, registers): (Vec<_>, Vec<_>) = self
            .registers
            .iter()
            .filter(|(key, _)| !self.unconfirmed_keys.contains(key))
            .map(|(_, (version, register))| (*version, register))
            .unzip();
        encode_value(&(registers, site, versions, &self.evicted_clears))
    }

    pub(crate) const fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub(crate) fn discard_unconfirmed_registers(&mut self) {
        for key in std::mem::take(&mut self.unconfirmed_keys) {
            self.registers.remove(&key);
        }
        self.update_site_digest();
    }

    /// Accepts the unconfirmed registers as this fleet's, and returns whether there were any.
    pub(crate) fn confirm_registers(&mut self) -> bool {
        !std::mem::take(&mut self.unconfirmed_keys).is_empty()
    }

    /// Returns the hash of the site's registers.
    pub(crate) const fn site_digest(&self) -> u64 {
        self.site_digest
    }

    pub(crate) const fn site_changed_round(&self) -> u64 {
        self.site_changed_round
    }

    pub(crate) fn get_site_version(&self) -> OverrideVersion {
        (self.site_digest != 0).then_some((self.site_changed_round, self.site_digest))
    }

    pub(crate) fn iter_registers(&self) -> impl Iterator<Item = &OverrideRegister> {
        self.registers.values().map(|(_, register)| register)
    }

    pub(crate) fn iter_site_registers(&self) -> impl Iterator<Item = &VersionedRegister> {
        self.registers
            .values()
            .filter(|(_, register)| register.value.scope == OverrideScope::Site)
    }

    fn iter_target_registers(
        &self,
        scope: OverrideScope,
        target: OverrideTarget,
    ) -> impl Iterator<Item = &VersionedRegister> {
        self.registers
            .range((scope, target, 0)..=(scope, target, u64::MAX))
            .map(|(_, entry)| entry)
    }

    /// Returns the site's most recently written registers of `target`, with those that are set
    /// first, so that a peer which applies them in order has no gap.
    pub(crate) fn iter_latest_site_registers(
        &self,
        target: OverrideTarget,
    ) -> impl Iterator<Item = &VersionedRegister> {
        const MAX_REGISTER_COUNT: usize = 4;
        let mut entries: Vec<_> = self
            .iter_target_registers(OverrideScope::Site, target)
            .collect();
        entries.sort_by_key(|(_, register)| Reverse((register.is_set, register.stamp)));
        entries.into_iter().take(MAX_REGISTER_COUNT)
    }

    /// Returns the overrides in force, with one for each scope and target.
    pub(crate) fn iter_set(&self) -> impl Iterator<Item = &Override> {
        let mut previous_key = None;
        self.iter_registers()
            .filter(|register| register.is_set)
            .map(|register| &register.value)
            .filter(move |value| {
                let key = (value.scope, value.target);
                previous_key.replace(key) != Some(key)
            })
    }

    pub(crate) fn disables_all(&self) -> bool {
        self.iter_set()
            .any(|entry| entry.target == OverrideTarget::DisableAll)
    }

    pub(crate) fn disables_rule(&self, id: RuleId, rule: &EncodedRule) -> bool {
        self.iter_set().any(|entry| {
            entry.target == OverrideTarget::DisableRule(id)
                || entry.matcher.as_ref().is_some_and(|matcher| {
                    (rule.decode_origin() == Origin::Automatic || rule.is_updated_automatic_rule())
                        && matcher.overlaps(&rule.decode_match().1)
                })
        })
    }

    /// Records that the site's `trust-disk` override was set `age` before `now`.
    pub(crate) const fn record_trust_age(&mut self, now: MonotonicTime, age: Duration) {
        self.trust_age = Some((now, age));
    }

    /// Returns the time since `entry` was set, if it is `trust-disk` and that time is known.
    pub(crate) fn get_trust_age(
        &self,
        now: MonotonicTime,
        (_, register): &VersionedRegister,
    ) -> Option<Duration> {
        let (time, age) = self.trust_age?;
        (register.is_set && register.value.target == OverrideTarget::TrustDisk)
            .then(|| age.saturating_add(now - time))
    }

    /// Returns whether an operator told the site to trust its disks after `start_time`.
    pub(crate) fn trusts_disk_since(&self, now: MonotonicTime, start_time: MonotonicTime) -> bool {
        self.iter_site_registers()
            .filter_map(|entry| self.get_trust_age(now, entry))
            .any(|age| age < now - start_time)
    }

    pub(crate) fn set_override(
        &mut self,
        value: Override,
        stamp: (u64, ServerId),
    ) -> Result<(), OverrideError> {
        let Author { user, reason, .. } = &value.author;
        let author_bytes = user.iter().chain(reason).map(|text| text.len()).sum();
        if author_bytes > MAX_AUTHOR_BYTES {
            return Err(OverrideError::AuthorTooLong(author_bytes));
        }
        let others = self
            .iter_set()
            .filter(|other| other.scope == value.scope && other.target != value.target);
        // Disabling all dropping is the operator's last resort, so the limit does not apply to it.
        if others.count() >= MAX_OVERRIDES && matches!(value.target, OverrideTarget::DisableRule(_))
        {
            return Err(OverrideError::Limit);
        }
        self.clear_registers(value.scope, value.target, stamp);
        self.write_register(self.writer_id, value, true, stamp);
        self.is_lost = false;
        Ok(())
    }

    pub(crate) fn clear_override(
        &mut self,
        scope: OverrideScope,
        target: OverrideTarget,
        stamp: (u64, ServerId),
    ) -> Result<(), OverrideError> {
        self.clear_registers(scope, target, stamp)
            .then_some(())
            .ok_or(OverrideError::NotSet)
    }

    /// Clears the registers of `target` that are set, and returns whether there were any.
    fn clear_registers(
        &mut self,
        scope: OverrideScope,
        target: OverrideTarget,
        stamp: (u64, ServerId),
    ) -> bool {
        let set_registers: Vec<_> = self
            .iter_target_registers(scope, target)
            .filter(|(_, register)| register.is_set)
            .cloned()
            .collect();
        for (version, register) in &set_registers {
            let value = Override {
                author: Author::default(),
                matcher: None,
                ..register.value
            };
            self.write_register(version.writer_id, value, false, stamp);
        }
        !set_registers.is_empty()
    }

    fn write_register(
        &mut self,
        writer_id: u64,
        value: Override,
        is_set: bool,
        (round, server): (u64, ServerId),
    ) {
        let previous = self.registers.get(&(value.scope, value.target, writer_id));
        let mut sequence = previous.map_or(0, |(version, _)| version.sequence.saturating_add(1));
        if is_set {
            sequence = sequence.max(self.next_sequence);
            self.next_sequence = sequence.saturating_add(1);
        }
        // Peers fetch first from the server with the latest round.
        let round = self
            .iter_target_registers(value.scope, value.target)
            .map(|(_, register)| register.stamp.0.saturating_add(1))
            .fold(round, u64::max);
        let register = OverrideRegister {
            value,
            is_set,
            stamp: (round, server),
        };
        self.merge_register(
            (
                RegisterVersion {
                    writer_id,
                    sequence,
                },
                register,
            ),
            true,
        );
    }

    /// Returns `entry`, or its clear if that has been evicted. The clear gets the site's latest round,
    /// so that it stays in the table until the sender of `entry` has fetched it.
    fn apply_evicted_clear(&self, mut entry: VersionedRegister) -> VersionedRegister {
        let key_hash = hash_value(&get_key(&entry));
        let (version, register) = &mut entry;
        if register.is_set
            && let Some(&(_, sequence)) = self
                .evicted_clears
                .iter()
                .rfind(|(hash, sequence)| *hash == key_hash && *sequence > version.sequence)
        {
            version.sequence = sequence;
            register.is_set = false;
            register.stamp.0 = self.site_changed_round.saturating_add(1);
        }
        entry
    }

    /// Keeps `entry` if it is newer than this server's, and returns whether anything changed.
    /// `is_confirmed` is whether its source is known to belong to this fleet.
    pub(crate) fn merge_register(&mut self, entry: VersionedRegister, is_confirmed: bool) -> bool {
        let key = get_key(&entry);
        if self
            .registers
            .get(&key)
            .is_some_and(|own| get_precedence(own) >= get_precedence(&entry))
        {
            return false;
        }
        let entry = self.apply_evicted_clear(entry);
        let is_new = self.registers.insert(key, entry).is_none();
        if is_confirmed {
            self.unconfirmed_keys.remove(&key);
        } else if is_new {
            self.unconfirmed_keys.insert(key);
        }
        let in_scope = self
            .registers
            .iter()
            .filter(|((scope, ..), _)| *scope == key.0);
        if in_scope.clone().count() > MAX_REGISTERS
            && let Some((&oldest, _)) = in_scope.min_by_key(|((_, target, _), (_, register))| {
                // A forgotten clear of one rule does less harm than one of all dropping.
                let is_general = !matches!(target, OverrideTarget::DisableRule(_));
                (register.is_set, is_general, register.stamp)
            })
        {
            if let Some((version, register)) = self.registers.remove(&oldest) {
                let clear = (hash_value(&oldest), version.sequence);
                if oldest.0 == OverrideScope::Site
                    && !register.is_set
                    && !self.evicted_clears.contains(&clear)
                {
                    if self.evicted_clears.len() >= MAX_EVICTED_CLEARS {
                        self.evicted_clears.pop_front();
                    }
                    self.evicted_clears.push_back(clear);
                }
            }
            self.unconfirmed_keys.remove(&oldest);
        }
        self.update_site_digest();
        self.registers.contains_key(&key)
    }

    fn update_site_digest(&mut self) {
        let site_registers: Vec<_> = self.iter_site_registers().collect();
        let changed_round = site_registers
            .iter()
            .map(|(_, register)| register.stamp.0)
            .max();
        (self.site_digest, self.site_changed_round) =
            changed_round.map_or((0, 0), |round| (hash_value(&site_registers), round));
    }
}
