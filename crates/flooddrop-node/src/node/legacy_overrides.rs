//! Fetches the site overrides of the servers that run 0.1.0 or 0.2.0, with their repair messages.
//!
//! Those servers take the sender of a request for a member that has crashed, for 1.5 s. So fetches are
//! rare: after a start with an empty disk, and after an operator has set a site override.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, Revision};
use flooddrop_site::{DatagramSize, LegacyVersion};

use super::Node;
use crate::Override;
use crate::format::{decode_value, encode_value};
use crate::message::RepairItem;
use crate::overrides::{OverrideRegister, RegisterVersion};

/// The indexes of enum variants, which are equal in both releases.
const REQUEST_TAG: u8 = 0;
const REPLY_TAG: u8 = 1;
const OVERRIDE_ITEM_TAG: u8 = 2;
/// A reply does not say whether it is complete, so every fetch has this many requests.
const REQUESTS_PER_FETCH: usize = 3;
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// The operator sets an override on a server of each release. A later clear must have seen both.
const OVERRIDE_FETCH_DELAYS_S: [u64; 4] = [1, 8, 30, 120];

#[derive(Debug, Default)]
pub(super) struct LegacyFetch {
    /// The earliest times of the remaining requests. Each answers a datagram of an earlier release.
    request_times: VecDeque<MonotonicTime>,
    /// Whether a fetched override may come into force. Otherwise it is kept only beside one of this
    /// release with the same target, so a fetch cannot undo a clear.
    adds_targets: bool,
}

impl LegacyFetch {
    pub(super) fn at_start(now: MonotonicTime) -> Self {
        Self {
            request_times: [now; REQUESTS_PER_FETCH].into(),
            adds_targets: true,
        }
    }

    pub(super) fn after_override(now: MonotonicTime) -> Self {
        let times = OVERRIDE_FETCH_DELAYS_S
            .map(|delay_s| [now + Duration::from_secs(delay_s); REQUESTS_PER_FETCH]);
        Self {
            request_times: times.concat().into(),
            adds_targets: false,
        }
    }

    fn take_due_request(&mut self, now: MonotonicTime) -> bool {
        let is_due = self
            .request_times
            .pop_front_if(|time| *time <= now)
            .is_some();
        if is_due && let Some(time) = self.request_times.front_mut() {
            *time = (*time).max(now + REQUEST_INTERVAL);
        }
        is_due
    }
}

/// Asks for every site override and no local rule.
fn encode_request(version: LegacyVersion) -> Vec<u8> {
    let (nonce, id_range, live_ids, override_digest) =
        (0_u32, 0..=0_u64, Vec::<u64>::new(), Some(0_u64));
    let holdings = (id_range, live_ids, override_digest);
    match version {
        LegacyVersion::V1 => encode_value(&(REQUEST_TAG, nonce, holdings)),
        LegacyVersion::V2 => encode_value(&(REQUEST_TAG, nonce, DatagramSize::Small, holdings)),
    }
}

fn decode_reply(version: LegacyVersion, payload: &[u8]) -> Option<Vec<RepairItem>> {
    type Items = Vec<(u8, OverrideRegister)>;
    let (tag, items) = match version {
        LegacyVersion::V1 => {
            decode_value::<(u8, u32, Items)>(payload).map(|(tag, _, items)| (tag, items))
        }
        LegacyVersion::V2 => {
            decode_value::<(u8, u32, Revision, Items)>(payload).map(|(tag, .., items)| (tag, items))
        }
    }?;
    let convert_item = |(item_tag, register)| {
        let entry = (RegisterVersion::from_unversioned(&register), register);
        ((tag, item_tag) == (REPLY_TAG, OVERRIDE_ITEM_TAG))
            .then_some(RepairItem::Override(entry, None))
    };
    items.into_iter().map(convert_item).collect()
}

impl Node {
    pub(super) fn handle_legacy_datagram(&mut self) {
        let Some((peer, payload)) = self.site.take_legacy_datagram() else {
            return;
        };
        if let Some(mut items) = decode_reply(peer.version, &payload) {
            let overrides = &self.enforcement.modes.overrides;
            let is_in_force = |fetched: &Override| {
                overrides
                    .iter_set()
                    .any(|own| (own.scope, own.target) == (fetched.scope, fetched.target))
            };
            items.retain(|item| {
                self.legacy_fetch.adds_targets
                    || matches!(item, RepairItem::Override((_, register), _) if !register.is_set || is_in_force(&register.value))
            });
            self.apply_repair_items(items, Duration::ZERO);
        }
        if self.legacy_fetch.take_due_request(self.clock.now) {
            self.site
                .send_legacy_message(peer, &encode_request(peer.version));
        }
    }
}
