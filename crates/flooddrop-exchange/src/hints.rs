//! Hints: a site sends the match of its new rule straight to the other sites, one WAN hop before an
//! aggregator can.
//!
//! A hint is one signed datagram, so it costs nothing while there is no flood. It is never repeated:
//! the aggregators bring the same match, and whatever a hint could not carry.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use flooddrop_core::{Endpoint, MonotonicTime, Prefix, SiteId, TokenBucket};
use flooddrop_detect::{Confirmation, Finding, KeyState, Suspect};
use serde::{Deserialize, Serialize};

/// With a certificate and a signature, a hint then fits the least MTU of IPv6.
const MAX_SUSPECT_BYTES: usize = 480;
/// A victim gets no further hint until its rule has been unreported for this long. By then the
/// aggregators and the sites have forgotten it too.
const VICTIM_RETENTION: Duration = Duration::from_secs(4);
/// The victims of a full aggregator's table. With more, no hint is sent or accepted.
const MAX_VICTIM_COUNT: usize = 4096;
/// A hint whose log time is this far behind the receiver's is a replay. It is twice the limit of P3.
const MAX_AGE_MS: u64 = 10_000;
/// A site counts no more keys than this without waiting for its periodic rounds.
const SEND_INTERVAL: Duration = Duration::from_millis(500);
const SEND_BURST_COUNT: u32 = 8;
/// Anyone can send a datagram, and each verification checks two signatures.
const VERIFICATION_INTERVAL: Duration = Duration::from_millis(50);
const VERIFICATION_BURST_COUNT: u32 = 32;

/// A hint to sign once, and to send to each of `destinations`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutgoingHint {
    /// What the receivers pass to [`FleetExchange::receive_hint`](crate::FleetExchange::receive_hint).
    pub body: Vec<u8>,
    /// The peer addresses of servers at other sites.
    pub destinations: Vec<SocketAddr>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Hint {
    log_time_ms: u64,
    suspects: Vec<Suspect>,
}

#[derive(Debug, Default)]
pub(crate) struct Hints {
    /// The receivers of every site.
    pub(crate) receivers: Vec<Endpoint>,
    /// When a rule of any site was last reported for each victim.
    known_victims: BTreeMap<Prefix, MonotonicTime>,
    send_budget: TokenBucket,
    verification_budget: TokenBucket,
}

impl Hints {
    fn is_new(&self, victim: Prefix) -> bool {
        self.known_victims.len() < MAX_VICTIM_COUNT && !self.known_victims.contains_key(&victim)
    }

    pub(crate) fn record_victim(&mut self, now: MonotonicTime, victim: Prefix) {
        if self.known_victims.len() < MAX_VICTIM_COUNT || self.known_victims.contains_key(&victim) {
            self.known_victims.insert(victim, now);
        }
    }

    pub(crate) fn forget_victims(&mut self, now: MonotonicTime) {
        (self.known_victims).retain(|_, time| now - *time < VICTIM_RETENTION);
    }

    /// Returns a hint of the rules in `findings` whose victims are new. It goes to the receivers
    /// outside `local_site` whose index `is_assigned` to this server.
    pub(crate) fn build_hint(
        &mut self,
        now: MonotonicTime,
        log_time_ms: u64,
        findings: &[Finding],
        local_site: SiteId,
        is_assigned: impl Fn(usize) -> bool,
    ) -> Option<OutgoingHint> {
        let rules = findings.iter().filter_map(|finding| match finding {
            Finding::Suspect(suspect) if suspect.has_rule => Some(suspect),
            _ => None,
        });
        let (mut suspects, mut byte_count) = (Vec::new(), 0);
        for suspect in rules.clone().filter(|rule| self.is_new(rule.get_victim())) {
            let size = suspect.get_encoded_size();
            if byte_count + size <= MAX_SUSPECT_BYTES {
                byte_count += size;
                suspects.push(suspect.clone());
            }
        }
        for suspect in rules {
            self.record_victim(now, suspect.get_victim());
        }
        let capacity = SEND_INTERVAL * SEND_BURST_COUNT;
        if suspects.is_empty() || !self.send_budget.take_tokens(now, SEND_INTERVAL, capacity) {
            return None;
        }
        let receivers = (self.receivers.iter().enumerate()).filter(|(index, receiver)| {
            receiver.identity.site != local_site && is_assigned(*index)
        });
        let hint = Hint {
            log_time_ms,
            suspects,
        };
        Some(OutgoingHint {
            body: postcard::to_vec(&hint).expect("every sequence has a known length"),
            destinations: receivers.map(|(_, receiver)| receiver.address).collect(),
        })
    }

    /// Returns the keys of the hint `body` that are new. `is_authentic` is called only if there are
    /// any, so the hints of 300 sites for one flood cost one verification.
    pub(crate) fn receive_hint(
        &mut self,
        now: MonotonicTime,
        log_time_ms: u64,
        body: &[u8],
        is_authentic: impl FnOnce() -> bool,
    ) -> Vec<KeyState> {
        let Ok(mut hint) = postcard::from_bytes_exact::<Hint>(body) else {
            return Vec::new();
        };
        (hint.suspects).retain(|suspect| {
            suspect.has_rule && suspect.is_valid() && self.is_new(suspect.get_victim())
        });
        let capacity = VERIFICATION_INTERVAL * VERIFICATION_BURST_COUNT;
        if hint.suspects.is_empty()
            || log_time_ms.saturating_sub(hint.log_time_ms) > MAX_AGE_MS
            || !(self.verification_budget).take_tokens(now, VERIFICATION_INTERVAL, capacity)
            || !is_authentic()
        {
            return Vec::new();
        }
        let mut keys = BTreeMap::<_, Vec<_>>::new();
        for suspect in hint.suspects {
            keys.entry(suspect.get_victim()).or_default().push(suspect);
        }
        let states = keys.into_iter().map(|(victim, suspects)| KeyState {
            victim,
            suspects,
            confirmation: Confirmation {
                has_site_rule: true,
                total_pps: 0,
            },
        });
        let states: Vec<_> = states.filter(KeyState::is_valid).collect();
        for state in &states {
            self.record_victim(now, state.victim);
        }
        states
    }
}
