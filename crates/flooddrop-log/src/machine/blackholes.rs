//! Remote-triggered blackholes: addresses to which the sites' routers drop all traffic.
//!
//! A router cannot exempt packets from one, so no revision has both a blackhole and an allowlist
//! entry that it would break.

use std::fmt;
use std::net::IpAddr;
use std::time::Duration;

use flooddrop_core::{Action, Author, Field, Match, Policy, Rule, RuleId, convert_to_millis};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::request::validate_ttl;
use crate::{CONTROL_FEED, Change, Refusal, RefusalKind, Reply, Setting};

/// Each one takes an address offline, so more show a faulty script. Routers also limit the routes.
const MAX_BLACKHOLES: usize = 100;

/// An address that an operator has given up for a time.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Blackhole {
    /// The address.
    pub address: IpAddr,
    /// The leader's wall-clock time of the latest request for it.
    pub created_at_unix_ms: u64,
    /// The wall-clock time of its end. A server that is cut off from the log also applies it.
    pub expires_at_unix_ms: u64,
    /// The log time of its end, which still comes if the wall clock is set back.
    expiry_log_time_ms: u64,
    /// Who requested it.
    pub author: Author,
}

impl Blackhole {
    /// Returns whether its TTL has yet to pass at the wall-clock time `unix_ms`.
    pub const fn is_live(&self, unix_ms: u64) -> bool {
        unix_ms < self.expires_at_unix_ms
    }
}

/// Why a blackhole ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BlackholeEndCause {
    /// An operator removed it.
    Removed,
    /// Its TTL passed.
    Expired,
    /// It would break this allowlist entry.
    Allowlisted(RuleId),
    /// The policy no longer protects its address.
    Unprotected,
}

impl fmt::Display for BlackholeEndCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Removed => formatter.write_str("was removed"),
            Self::Expired => formatter.write_str("expired"),
            Self::Allowlisted(id) => write!(formatter, "was withdrawn for allowlist entry {id}"),
            Self::Unprotected => {
                formatter.write_str("was withdrawn, because protected_prefixes lacks it")
            }
        }
    }
}

/// Returns whether a router can forward a packet to `address`.
fn is_routable(address: IpAddr) -> bool {
    let is_special = match address {
        IpAddr::V4(address) => address.is_link_local() || address.is_broadcast(),
        IpAddr::V6(address) => {
            address.is_unicast_link_local() || address.to_ipv4_mapped().is_some()
        }
    };
    !(is_special || address.is_unspecified() || address.is_loopback() || address.is_multicast())
}

/// Returns whether the allowlist `entry` can exempt a packet that crosses a router to `address`.
fn can_exempt_routed_packet(entry: &Match, address: IpAddr) -> bool {
    let destination = Match::from_destination(address.into());
    if !entry.overlaps(&destination)
        || entry
            .get_family()
            .is_some_and(|family| Some(family) != destination.get_family())
    {
        return false;
    }
    // A router decrements the TTL, which is how the entry for neighbor discovery excludes it.
    let is_on_link =
        (entry.get_range(Field::Ttl)).is_some_and(|ttls| ttls.min == Field::Ttl.max_value());
    // An entry also exempts later fragments, with any TTL.
    !is_on_link || entry.get_later_fragment_match().is_some()
}

impl StateMachine {
    /// Adds a blackhole, or replaces the TTL of one.
    pub(super) fn add_blackhole(
        &mut self,
        address: IpAddr,
        ttl: Duration,
        author: &Author,
    ) -> Reply {
        validate_ttl(Some(ttl))?;
        if !self.state.blackholes().contains_key(&address) {
            self.check_new_blackhole(address)?;
        }
        let unix_ms = self.get_unix_ms();
        let blackhole = Blackhole {
            address,
            created_at_unix_ms: unix_ms,
            expires_at_unix_ms: unix_ms.saturating_add(convert_to_millis(ttl)),
            expiry_log_time_ms: self.state.compute_expiry_ms(ttl),
            author: author.clone(),
        };
        Ok(self.commit_attributed_change(
            Change::Setting(Setting::BlackholeAdded(blackhole.into())),
            author,
        ))
    }

    fn check_new_blackhole(&self, address: IpAddr) -> Result<(), Refusal> {
        if !is_routable(address) {
            return Err(RefusalKind::Invalid.with_message(format!(
                "address {address} is not a routable unicast address"
            )));
        }
        if !self.state.policy().is_protected(&address.into()) {
            return Err(RefusalKind::Invalid
                .with_message(format!("address {address} is not in protected_prefixes")));
        }
        if self.state.blackholes().len() >= MAX_BLACKHOLES {
            return Err(RefusalKind::RuleLimit.with_message(format!(
                "the log has the limit of {MAX_BLACKHOLES} blackholes; remove one first"
            )));
        }
        let rules = self.state.rules();
        let entries = rules.iter().filter(|rule| rule.is_allowlist_entry());
        let mut conflicts = (entries.take(rules.count_allowlist_entries()))
            .filter(|entry| can_exempt_routed_packet(&entry.decode_match().1, address));
        let Some(entry) = conflicts.next() else {
            return Ok(());
        };
        let entry = entry.decode();
        // The directory lacks the address from which a host connects to the other family.
        if entry.feed.as_deref() == Some(CONTROL_FEED) && entry.matcher.dst_addr.is_none() {
            return Err(RefusalKind::Invalid.with_message(format!(
                "a blackhole of {address} could drop control traffic that allowlist entry {} protects: it has no dst_addr, \
                 because the inventory has both IPv4 and IPv6 hosts; list every host under an address of one family",
                entry.id
            )));
        }
        let others = match conflicts.count() {
            0 => String::new(),
            count => format!(", one of {} such entries", count + 1),
        };
        Err(RefusalKind::Invalid.with_message(format!(
            "a blackhole of {address} would drop packets that allowlist entry {} protects{others}: \"{}\"",
            entry.id, entry.matcher
        )))
    }

    pub(super) fn remove_blackhole(&mut self, address: IpAddr, author: &Author) -> Reply {
        if !self.state.blackholes().contains_key(&address) {
            return Err(
                RefusalKind::NotFound.with_message(format!("address {address} has no blackhole"))
            );
        }
        self.end_blackholes(BlackholeEndCause::Removed, Some(author), |blackhole| {
            blackhole.address == address
        });
        Ok(self.build_outcome(None))
    }

    pub(super) fn expire_blackholes(&mut self) {
        let (time_ms, unix_ms) = (self.state.time_ms(), self.get_unix_ms());
        self.end_blackholes(BlackholeEndCause::Expired, None, |blackhole| {
            blackhole.expiry_log_time_ms <= time_ms || !blackhole.is_live(unix_ms)
        });
    }

    /// Call it before committing `rule`.
    pub(super) fn end_allowlisted_blackholes(&mut self, rule: &Rule) {
        if rule.action == Action::Allow {
            self.end_blackholes(
                BlackholeEndCause::Allowlisted(rule.id),
                Some(&rule.author),
                |blackhole| can_exempt_routed_packet(&rule.matcher, blackhole.address),
            );
        }
    }

    /// Call it before committing `policy`.
    pub(super) fn end_unprotected_blackholes(&mut self, policy: &Policy, author: &Author) {
        self.end_blackholes(BlackholeEndCause::Unprotected, Some(author), |blackhole| {
            !policy.is_protected(&blackhole.address.into())
        });
    }

    fn end_blackholes(
        &mut self,
        cause: BlackholeEndCause,
        author: Option<&Author>,
        predicate: impl Fn(&Blackhole) -> bool,
    ) {
        let ended = self
            .state
            .blackholes()
            .values()
            .filter(|blackhole| predicate(blackhole));
        for address in ended.map(|blackhole| blackhole.address).collect::<Vec<_>>() {
            let change = Change::Setting(Setting::BlackholeEnded(address, cause));
            match author {
                Some(author) => {
                    self.commit_attributed_change(change, author);
                }
                None => self.commit_change(change),
            }
        }
    }
}
