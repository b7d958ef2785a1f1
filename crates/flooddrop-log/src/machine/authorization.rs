//! Who may do what: revoked servers and named tokens.

use std::sync::Arc;

use flooddrop_core::{Author, Digest, Match};

use super::StateMachine;
use super::derived_rules::DerivedRule;
use crate::{
    Change, NamedToken, Operation, Outcome, Refusal, RefusalKind, Reply, RuleSpec, Setting,
    TokenAccess, TokenSpec, TokenVerifier,
};

/// The most named tokens, expired ones included.
pub const MAX_TOKENS: usize = 4096;
/// The longest user name, reason or token name.
const MAX_AUTHOR_TEXT_BYTES: usize = 1024;

impl StateMachine {
    pub(crate) fn check_author(&self, author: &Author) -> Result<(), Refusal> {
        if self.state.revoked_servers().contains(&author.server) {
            return Err(RefusalKind::Unauthorized
                .with_message(format!("server {} is revoked", author.server)));
        }
        for (name, text) in [
            ("user", &author.user),
            ("reason", &author.reason),
            ("token", &author.token),
        ] {
            let length = text.as_deref().map_or(0, str::len);
            if length > MAX_AUTHOR_TEXT_BYTES {
                return Err(RefusalKind::Invalid.with_message(format!(
                    "{name} has {length} bytes, but the limit is {MAX_AUTHOR_TEXT_BYTES}"
                )));
            }
        }
        Ok(())
    }

    /// Checks that the author's named token, if any, permits `operation` at this revision. The
    /// replica that admitted the request has verified its signature.
    pub(super) fn check_token(
        &self,
        operation: &Operation,
        author: &Author,
        secret_hash: Option<Digest>,
    ) -> Result<(), Refusal> {
        let Some(name) = &author.token else {
            return Ok(());
        };
        // The name may have been revoked and given to another secret since the admission.
        let token =
            self.state.tokens().get(name).filter(|token| {
                secret_hash.is_none_or(|hash| hash == token.spec.verifier.secret_hash)
            });
        let token = token.ok_or_else(|| {
            RefusalKind::Unauthorized.with_message(format!("token {name} was revoked"))
        })?;
        token.check_access(TokenAccess::Operator, self.get_unix_ms())?;
        let check_spec = |spec: &RuleSpec| token.check_destination(&spec.matcher);
        let check_rule = |id| {
            let rule = self.state.rules().get(id);
            rule.map_or(Ok(()), |rule| {
                token.check_destination(&rule.decode_match().1)
            })
        };
        let check_overlapping_rules = |matcher: &Match| {
            let mut withdrawn = self.state.rules().iter_overlapping(matcher);
            withdrawn.try_for_each(|rule| check_rule(rule.decode_id()))
        };
        // The suppression of a derived match ends the automatic rules that overlap it.
        let check_suppression = |derived: DerivedRule| {
            token.check_destination(&derived.matcher)?;
            check_overlapping_rules(&derived.matcher)
        };
        match operation {
            // Otherwise a token could outlive its expiry or its revocation under another name.
            Operation::CreateToken(_) | Operation::SetOperatorKeys(_) => Err(RefusalKind::Unauthorized.with_message(format!(
                "token {name} is a named token, and only the fleet's operator token creates tokens"
            ))),
            _ if token.spec.prefixes.is_empty() => Ok(()),
            Operation::RevokeToken(revoked_name) if revoked_name == name => Ok(()),
            // The commit checks the rules.
            Operation::UploadPart(part) if part.set_chunk.is_none() => Ok(()),
            Operation::Create(spec) => check_spec(spec),
            Operation::Update(id, spec) => {
                check_rule(*id).and(check_spec(spec))?;
                let derived = self.find_derived_rule(*id);
                (derived.filter(|derived| self.has_level_3() && derived.is_weakened_by(spec)))
                    .map_or(Ok(()), check_suppression)
            }
            Operation::Withdraw(id) => {
                check_rule(*id)?;
                self.find_derived_rule(*id)
                    .map_or(Ok(()), check_suppression)
            }
            Operation::Import(specs) => specs.iter().try_for_each(check_spec),
            // An entry in another's feed would keep that feed's token from replacing it.
            Operation::ImportWithFeeds { feeds, .. } => {
                operation.iter_specs().try_for_each(check_spec)?;
                let mut rules = feeds.keys().flat_map(|name| self.iter_feed_rules(name));
                rules.try_for_each(|rule| token.check_destination(&rule.matcher))
            }
            Operation::ReplaceFeed { name, rules } => {
                rules.iter().try_for_each(check_spec)?;
                self.iter_feed_rules(name)
                    .try_for_each(|rule| token.check_destination(&rule.matcher))
            }
            Operation::Suppress(id, matcher) => {
                token.check_destination(matcher)?;
                let replaced = self.state.suppressions().get(id);
                replaced.map_or(Ok(()), |entry| token.check_destination(&entry.matcher))?;
                check_overlapping_rules(matcher)
            }
            Operation::ClearSuppression(Some(id)) => {
                let cleared = self.state.suppressions().get(id);
                cleared.map_or(Ok(()), |entry| token.check_destination(&entry.matcher))
            }
            _ => token.check_destination(&Match::default()),
        }
    }

    pub(super) fn create_token(&mut self, spec: &TokenSpec, author: &Author) -> Reply {
        spec.validate()?;
        let (tokens, unix_ms) = (self.state.tokens(), self.get_unix_ms());
        let previous = tokens.get(&spec.name);
        if previous.is_some_and(|token| token.check_access(TokenAccess::ReadOnly, unix_ms).is_ok())
        {
            return Err(RefusalKind::Invalid
                .with_message(format!("token {} exists; revoke it first", spec.name)));
        }
        if previous.is_none() && tokens.len() >= MAX_TOKENS {
            let expired = tokens.values().find(|token| {
                self.has_level_3() && token.check_access(TokenAccess::ReadOnly, unix_ms).is_err()
            });
            let name = expired
                .map(|token| Arc::clone(&token.spec.name))
                .ok_or_else(|| {
                    RefusalKind::Invalid.with_message(format!(
                        "the log has the limit of {MAX_TOKENS} tokens; revoke one first"
                    ))
                })?;
            self.revoke_token(&name, author)?;
        }
        let token = NamedToken {
            spec: spec.clone(),
            created_at_unix_ms: unix_ms,
            author: author.clone(),
        };
        Ok(self
            .commit_attributed_change(Change::Setting(Setting::TokenCreated(token.into())), author))
    }

    pub(super) fn set_operator_keys(&mut self, keys: &Arc<[TokenVerifier]>) -> Outcome {
        if **keys != *self.state.operator_verifiers() {
            self.commit_change(Change::Setting(Setting::OperatorKeys(Arc::clone(keys))));
        }
        self.build_outcome(None)
    }

    pub(super) fn revoke_token(&mut self, name: &Arc<str>, author: &Author) -> Reply {
        crate::validate_name("token", name)?;
        if !self.state.tokens().contains_key(name) {
            return Err(RefusalKind::NotFound.with_message(format!("no token is named {name}")));
        }
        Ok(self.commit_attributed_change(
            Change::Setting(Setting::TokenRevoked(Arc::clone(name))),
            author,
        ))
    }
}
