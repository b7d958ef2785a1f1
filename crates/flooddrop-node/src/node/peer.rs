//! Sends and handles the unicast messages of the digest repair.

use std::time::Duration;

use flooddrop_core::{Action, Origin, RuleId, ServerId};
use flooddrop_site::Site;

use super::Node;
use super::enforcement::is_permitted;
use crate::format::{decode_value, encode_value};
use crate::local_rules::{EndCause, LocalRule};
use crate::message::{Message, RepairItem};
use crate::repair::{build_replies, build_requests};
use crate::summary::SiteSummary;
use crate::{EnforcementLevel, OverrideScope};

fn send_messages(site: &mut Site<SiteSummary>, recipient: ServerId, messages: &[Message]) {
    for message in messages {
        if let Err(error) = site.send_message(recipient, &encode_value(message)) {
            tracing::error!(%error, %recipient, "a message to a peer was not sent");
        }
    }
}

impl Node {
    pub(super) fn send_repair_request(&mut self) {
        if let Some(peer) = self.repair.poll_request(self.now) {
            self.counters.repair_requests += 1;
            send_messages(
                &mut self.site,
                peer,
                &build_requests(self.now, &self.local_rules, &self.overrides),
            );
        }
    }

    pub(super) fn handle_peer_message(&mut self, sender: ServerId, payload: &[u8]) {
        match decode_value(payload) {
            Some(Message::RepairRequest(request)) => {
                send_messages(
                    &mut self.site,
                    sender,
                    &build_replies(self.now, &request, &self.local_rules, &self.overrides),
                );
            }
            Some(Message::RepairReply { nonce, items }) => {
                if let Some(delay) = self.repair.accept_reply(self.now, sender, nonce) {
                    for item in items {
                        self.apply_repair_item(item, delay);
                    }
                }
            }
            None => self.counters.malformed_messages += 1,
        }
    }

    /// `delay` is the time since the request, and so bounds the age of the item.
    fn apply_repair_item(&mut self, item: RepairItem, delay: Duration) {
        match item {
            RepairItem::Live {
                rule,
                round,
                ttl,
                remaining,
            } => {
                let id = rule.id;
                let entry = LocalRule {
                    rule,
                    round,
                    ttl,
                    deadline: self.now + remaining.min(ttl) - delay,
                }
                .with_round(round);
                let rule = &entry.rule;
                if rule.id == id
                    && rule.origin == Origin::Automatic
                    && rule.action != Action::Allow
                    && rule.matcher.validate().is_ok()
                {
                    self.adopt_peer_rule(entry);
                } else {
                    self.counters.malformed_messages += 1;
                }
            }
            RepairItem::Ended(number, EndCause::MergedInto(result)) => self
                .local_rules
                .merge_rule(RuleId::Local(number), RuleId::Local(result)),
            RepairItem::Ended(number, cause) => {
                self.local_rules.end_rule(RuleId::Local(number), cause);
            }
            RepairItem::Override(register) => {
                if register.value.scope == OverrideScope::Site
                    && self.overrides.merge_register(register)
                {
                    self.apply_overrides();
                }
            }
        }
    }

    fn adopt_peer_rule(&mut self, entry: LocalRule) {
        // A server without a current policy checks its rules when it starts to enforce them.
        if self.gate.level() == EnforcementLevel::None
            || is_permitted(self.log.state(), &self.suppressions, &entry.rule.matcher)
        {
            let id = entry.rule.id;
            self.local_rules.adopt_rule(self.now, entry);
            if self.local_rules.get(id).is_some() {
                self.counters.local_rules_fetched += 1;
                self.publish_rule(id);
            }
        }
    }
}
