//! The state that every server holds, and how a change alters it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{
    Author, Digest, Endpoint, FeatureLevel, Match, Policy, Revision, Rule, RuleId, ServerId,
};
use serde::{Deserialize, Serialize};

use crate::attestation::Attestation;
use crate::batch::BatchEntry;
use crate::cursor::Relation;
use crate::format::append_value;
use crate::request::upload::{PartId, UploadedRules};
use crate::settings::Settings;
use crate::{
    AppliedChange, Blackhole, Change, Cursor, Directory, EncodedRule, RuleTable, SiteSizes,
    Suppression, TokenTable, TokenVerifier, UnfinishedList,
};

/// Few enough that what they access stays in the level 1 cache.
const CHANGES_PER_PREFETCH: usize = 128;

/// Rules, allowlist, policy, suppressions and revocations at one revision.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogState {
    /// First, so that its bytes can be found in a snapshot.
    settings: Settings,
    cursor: Cursor,
    /// The cursor has only its first 8 bytes.
    running_hash: Digest,
    time_ms: u64,
    rules: RuleTable,
    #[serde(skip)]
    attestation: Option<Attestation>,
}

/// Returns the log time `duration` after `time_ms`, rounded up.
pub(crate) fn add_duration(time_ms: u64, duration: Duration) -> u64 {
    let duration_ms = u64::try_from(duration.as_nanos().div_ceil(1_000_000));
    time_ms.saturating_add(duration_ms.unwrap_or(u64::MAX))
}

impl LogState {
    /// Returns the position in the log.
    pub const fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Returns the revision of the last change.
    pub const fn revision(&self) -> Revision {
        self.cursor.revision
    }

    /// Returns the latest log time heard. Log time starts at the first leader's Unix time and
    /// advances with the leaders' monotonic clocks, so it omits any time when all replicas were down.
    pub const fn time_ms(&self) -> u64 {
        self.time_ms
    }

    /// Returns the policy.
    pub const fn policy(&self) -> &Arc<Policy> {
        &self.settings.policy
    }

    /// Returns the revision that wrote the policy, which is its entity tag.
    pub const fn policy_revision(&self) -> Revision {
        self.settings.extended.policy_revision
    }

    /// Returns the live rules.
    pub const fn rules(&self) -> &RuleTable {
        &self.rules
    }

    /// Returns the suppressions in force, by the ID of the withdrawn rule.
    pub const fn suppressions(&self) -> &BTreeMap<RuleId, Suppression> {
        &self.settings.suppressions
    }

    /// Returns the blackholes, by address. Check [`Blackhole::is_live`] before announcing one.
    pub const fn blackholes(&self) -> &BTreeMap<IpAddr, Arc<Blackhole>> {
        &self.settings.extended.level_4.blackholes
    }

    /// Returns the sets of source addresses.
    pub fn sets(&self) -> &crate::SetTable {
        &self.settings.extended.level_4.sets
    }

    /// Returns the servers whose credentials are revoked.
    pub const fn revoked_servers(&self) -> &BTreeSet<ServerId> {
        &self.settings.revoked_servers
    }

    /// Returns the replicas, as the last leader's configuration lists them.
    pub fn replicas(&self) -> &[Endpoint] {
        &self.settings.replicas
    }

    /// Returns the committed feature level.
    pub const fn feature_level(&self) -> FeatureLevel {
        self.settings.extended.feature_level
    }

    /// Returns the committed site sizes. They are empty at feature level 1.
    pub fn site_sizes(&self) -> &SiteSizes {
        &self.settings.extended.site_sizes
    }

    /// Returns the directory, once a leader has committed one. It then replaces the site sizes.
    pub const fn directory(&self) -> Option<&Arc<Directory>> {
        self.settings.extended.level_4.directory.as_ref()
    }

    pub(crate) fn uploaded_rules(&self) -> &BTreeMap<PartId, UploadedRules> {
        &self.settings.extended.level_4.uploaded_rules
    }

    pub(crate) fn operator_verifiers(&self) -> &[TokenVerifier] {
        &self.settings.extended.level_4.operator_keys
    }

    /// Returns the long lists of which [`Self::rules`] has only a part so far.
    pub fn unfinished_lists(&self) -> &[Arc<UnfinishedList>] {
        &self.settings.extended.level_4.unfinished_lists
    }

    /// Returns how many lists have ever been among [`Self::unfinished_lists`].
    pub fn started_list_count(&self) -> u64 {
        self.settings.extended.level_4.started_list_count
    }

    /// Returns the named tokens. [`crate::find_token`] looks up a bearer token in them.
    pub const fn tokens(&self) -> &Arc<TokenTable> {
        &self.settings.extended.tokens
    }

    /// Returns the named tokens, and those that a restore has lost. Any other was revoked.
    pub fn iter_unrevoked_tokens(&self) -> impl Iterator<Item = TokenVerifier> {
        let live = self.tokens().values().map(|token| token.spec.verifier);
        live.chain(self.settings.extended.level_3.lost_tokens.iter().copied())
    }

    /// Returns whether the token `name` was created in a later epoch than `epoch`, or `None` if that
    /// depends on changes below feature level 3.
    pub fn is_token_newer(&self, name: &str, epoch: u64) -> Option<bool> {
        match self.settings.extended.level_3.token_epochs.get(name) {
            Some(token_epoch) => Some(*token_epoch > epoch),
            None => (self.get_upgrade_position()?.0 <= epoch).then_some(false),
        }
    }

    /// Returns the last epoch and revision below feature level 3, once the log has that level.
    pub(crate) fn get_upgrade_position(&self) -> Option<(u64, Revision)> {
        let position = self.settings.extended.level_3.upgrade_position;
        (self.feature_level() >= FeatureLevel::V3).then_some(position)
    }

    pub(crate) fn set_lost_tokens(&mut self, tokens: Vec<TokenVerifier>) {
        self.settings.extended.level_3.lost_tokens = tokens.into();
    }

    /// Returns how far log time is behind the leader's wall clock. It is 0 below feature level 3,
    /// and is only kept current while a rule or suppression has an expiry.
    pub const fn clock_offset_ms(&self) -> u64 {
        self.settings.extended.level_3.clock_offset_ms
    }

    /// Returns a suppression whose match has the relation `is_related` to `matcher`.
    pub(crate) fn find_suppression(
        &self,
        matcher: &Match,
        is_related: fn(&Match, &Match) -> bool,
    ) -> Option<&Suppression> {
        let mut suppressions = self.settings.suppressions.values();
        suppressions.find(|suppression| is_related(&suppression.matcher, matcher))
    }

    /// Returns the log time `duration` from now, rounded up.
    pub(crate) fn compute_expiry_ms(&self, duration: Duration) -> u64 {
        add_duration(self.time_ms, duration)
    }

    /// Returns whether renewing `rule` for `ttl` would gain a third of `ttl`. Any number of sites
    /// that report one flood therefore cause three changes per TTL.
    pub fn is_renewal_due(&self, rule: &Rule, ttl: Duration) -> bool {
        let expiry_ms = self.compute_expiry_ms(ttl);
        rule.expires_at_unix_ms <= Some(expiry_ms - (expiry_ms - self.time_ms) / 3)
    }

    /// Applies the entries of a batch at log time `time_ms`.
    pub(crate) fn apply_batch(
        &mut self,
        entries: Vec<BatchEntry>,
        time_ms: u64,
    ) -> Vec<AppliedChange> {
        self.time_ms = time_ms;
        let mut changes = Vec::with_capacity(entries.len());
        let mut entries = entries.into_iter();
        while entries.len() > 0 {
            let group = entries.as_slice().iter().take(CHANGES_PER_PREFETCH);
            self.rules
                .prefetch_rules(group.filter_map(BatchEntry::get_replaced_id));
            let group = entries.by_ref().take(CHANGES_PER_PREFETCH);
            for entry in group {
                match entry {
                    BatchEntry::Change(change, author) => {
                        changes.push(self.apply_attributed_change(change, author));
                    }
                    BatchEntry::Renewal { number, expiry_ms } => {
                        changes.push(self.apply_renewal(number, expiry_ms));
                    }
                    BatchEntry::Bulk(bulk) => self.apply_bulk_change(&bulk, &mut changes),
                }
            }
        }
        changes
    }

    /// Applies one change. The state machine and subscribers share this, so they cannot disagree.
    pub(crate) fn apply_attributed_change(
        &mut self,
        change: Change,
        author: Option<Arc<Author>>,
    ) -> AppliedChange {
        let previous = self.apply_change(&change);
        AppliedChange {
            revision: self.revision(),
            change,
            previous,
            author,
            is_renewal: false,
        }
    }

    #[cfg(test)]
    pub(crate) fn apply_entry(&mut self, entry: BatchEntry) -> AppliedChange {
        self.apply_batch(vec![entry], self.time_ms).remove(0)
    }

    /// Applies a [`BatchEntry::Renewal`].
    pub(crate) fn apply_renewal(&mut self, number: u64, expiry_ms: u64) -> AppliedChange {
        self.cursor.revision = self.revision().next();
        let (previous, renewed) = self.rules.renew(number, expiry_ms).unzip();
        AppliedChange {
            revision: self.revision(),
            // A replica renews only live rules. For any other, the revision changes nothing.
            change: renewed.map_or(Change::Expire(RuleId::Global(number)), Change::Update),
            previous,
            author: None,
            is_renewal: true,
        }
    }

    /// Applies one change, and returns the version of a rule that it replaced or ended.
    fn apply_change(&mut self, change: &Change) -> Option<EncodedRule> {
        let revision = self.revision().next();
        let mut previous = None;
        match change {
            Change::Create(rule) | Change::Update(rule) => {
                previous = self.rules.insert(rule.clone());
            }
            Change::Expire(id) | Change::Merge { id, .. } => previous = self.rules.remove(*id),
            Change::Withdraw {
                id, suppression, ..
            } => {
                previous = self.rules.remove(*id);
                self.settings.suppressions.extend(
                    suppression
                        .as_deref()
                        .map(|entry| (entry.id, entry.clone())),
                );
            }
            Change::Policy(policy, _) => {
                (self.settings.policy, self.settings.extended.policy_revision) =
                    (Arc::clone(policy), revision);
            }
            Change::Suppress(suppression) => {
                self.settings
                    .suppressions
                    .insert(suppression.id, (**suppression).clone());
            }
            Change::EndSuppression(id) => {
                self.settings.suppressions.remove(id);
            }
            Change::Revocation(server, true) => {
                self.settings.revoked_servers.insert(*server);
            }
            Change::Revocation(server, false) => {
                self.settings.revoked_servers.remove(server);
            }
            Change::Epoch { log_id, epoch } => {
                if !self.cursor.is_empty() {
                    self.settings
                        .lineage
                        .ended_epochs
                        .push((self.cursor.epoch, self.cursor.revision));
                }
                (self.cursor.log_id, self.cursor.epoch) = (*log_id, *epoch);
            }
            Change::Setting(setting) => self.settings.extended.apply_setting(setting, self.cursor),
            Change::Replicas(replicas) => self.settings.replicas.clone_from(replicas),
            Change::Adopt { unix_ms } => self.settings.lineage.adopted_at_unix_ms = *unix_ms,
        }
        self.cursor.revision = revision;
        previous
    }

    /// Completes a batch whose changes, of `change_bytes` when encoded, have been applied.
    pub(crate) fn advance_hash(&mut self, running_hash: Digest, change_bytes: usize) {
        (self.running_hash, self.cursor.hash) = (running_hash, truncate_hash(&running_hash));
        self.attestation = None;
        self.rules.repack_rules(change_bytes);
    }

    pub(crate) const fn running_hash(&self) -> &Digest {
        &self.running_hash
    }

    /// Returns a replica's latest verified signature of this state.
    pub(crate) const fn attestation(&self) -> Option<&Attestation> {
        self.attestation.as_ref()
    }

    pub(crate) fn set_attestation(&mut self, attestation: impl Into<Option<Attestation>>) {
        self.attestation = attestation.into();
    }

    pub(crate) fn get_attested_time_ms(&self) -> u64 {
        self.attestation()
            .map_or(0, |attestation| attestation.time_ms)
    }

    /// Sets the log time to that of the attestation.
    pub(crate) fn discard_unattested_time(&mut self) {
        self.time_ms = self.get_attested_time_ms();
    }

    /// Returns a copy that rebuilds its index of automatic rules if it is searched.
    #[must_use]
    pub fn clone_without_index(&self) -> Self {
        Self {
            settings: self.settings.clone(),
            rules: self.rules.clone_without_index(),
            ..*self
        }
    }

    /// Returns a copy of the position and the settings.
    #[must_use]
    pub fn clone_without_rules(&self) -> Self {
        Self {
            settings: self.settings.clone(),
            rules: RuleTable::default(),
            ..*self
        }
    }

    /// Returns what the state's digest covers of the settings. Each change of them hashes this again,
    /// so the digests of the sets follow in place of their addresses.
    pub(crate) fn encode_settings(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        if self.sets().is_empty() {
            append_value(&mut bytes, &self.settings);
            return bytes;
        }
        let mut settings = self.settings.clone();
        let sets = Arc::make_mut(&mut settings.extended.level_4.sets).values_mut();
        let digests: Vec<_> = sets
            .map(|set| *std::mem::take(&mut set.content).digest())
            .collect();
        append_value(&mut bytes, &(settings, digests));
        bytes
    }

    pub(crate) fn shorten_previous_epoch(&mut self, last_revision: Revision) {
        if let Some((_, revision)) = self.settings.lineage.ended_epochs.last_mut() {
            *revision = last_revision.min(*revision);
        }
    }

    /// Raises the revision to `revision`.
    pub(crate) fn advance_revision(&mut self, revision: Revision) {
        self.cursor.revision = self.cursor.revision.max(revision);
    }

    /// Raises the log time to `time_ms`.
    pub(crate) fn advance_time(&mut self, time_ms: u64) {
        self.time_ms = self.time_ms.max(time_ms);
    }

    /// Returns the stamp of the last [`crate::Operation::AdoptLog`].
    pub const fn adopted_at_unix_ms(&self) -> u64 {
        self.settings.lineage.adopted_at_unix_ms
    }

    /// Returns whether this state has every change up to `cursor`.
    pub fn includes_cursor(&self, cursor: &Cursor) -> bool {
        matches!(
            self.compare_cursor(cursor),
            Relation::Equal | Relation::Behind
        )
    }

    /// Returns the first epoch above `epoch` that this state has been in.
    pub fn find_epoch_after(&self, epoch: u64) -> Option<u64> {
        let ended = self.settings.lineage.ended_epochs.iter();
        let mut epochs = ended.map(|(epoch, _)| *epoch).chain([self.cursor.epoch]);
        epochs.find(|other| *other > epoch)
    }

    /// Returns whether `other` has changes that this log will never have.
    pub fn has_diverged_from(&self, other: &Cursor) -> bool {
        self.compare_cursor(other) == Relation::Diverged
    }

    pub(crate) fn compare_cursor(&self, other: &Cursor) -> Relation {
        let mut tails = self.settings.extended.level_3.epoch_tails.iter();
        if tails.any(|tail| tail.excludes_cursor(other)) {
            return Relation::Diverged;
        }
        self.settings.lineage.compare_cursors(&self.cursor, other)
    }

    /// Returns whether a subscriber at `cursor` may take this state as its snapshot.
    pub(crate) fn can_replace(&self, cursor: &Cursor, adopted_at_unix_ms: u64) -> bool {
        match self.compare_cursor(cursor) {
            Relation::Behind => true,
            Relation::Diverged => self.adopted_at_unix_ms() > adopted_at_unix_ms,
            Relation::Equal | Relation::Ahead => false,
        }
    }
}

/// Returns the part of a running hash that a cursor has.
pub(crate) const fn truncate_hash(running_hash: &Digest) -> u64 {
    u64::from_le_bytes(running_hash.as_chunks().0[0])
}
