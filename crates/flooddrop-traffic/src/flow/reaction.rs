//! How a flow's senders change their rate when their packets are dropped.
//!
//! A sender's rate is a function of the times at which the filter dropped it, so no state is kept
//! per source, and thinning changes nothing.

use std::ops::{Range, RangeInclusive};

use flooddrop_core::PacketHeader;
use serde::Deserialize;

use crate::seed::{convert_to_fraction, derive_seed};

/// Linux adds this to the round trip for its retransmission timeout.
const MIN_STALL_TIMEOUT_S: f64 = 0.2;
/// The timeout of `wait` and `pause`, unless the flow sets one.
const DEFAULT_TIMEOUT_S: f64 = 1.0;
/// Each source's timeout is longer by up to this fraction, as its measured variance makes it.
const TIMEOUT_SPREAD: f64 = 0.5;
/// Slow start takes this many round trips, from a sixteenth of the full rate.
const SLOW_START_ROUND_TRIPS: f64 = 4.0;

/// What a sender does once its replies stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ReactionKind {
    /// Retransmits with exponential backoff, and resumes with slow start, as TCP and QUIC do.
    Stall,
    /// Stops, but new clients keep arriving.
    Arrivals,
    /// Repeats its requests, as a resolver does.
    Retry,
    /// Waits for a fixed timeout, as a load generator does.
    Wait,
    /// Stops for one timeout, and then sends whether it is dropped or not.
    Pause,
}

impl ReactionKind {
    /// Returns the rate of a dropped sender, as a multiple of its normal one. Those of real
    /// programs are in `journal/reaction-test.md`.
    pub(super) const fn get_default_rate(self) -> f64 {
        match self {
            Self::Stall => 0.05,
            Self::Arrivals => 0.3,
            Self::Retry => 3.0,
            Self::Wait | Self::Pause => 0.0,
        }
    }
}

/// The reaction of one flow's senders to drops.
#[derive(Clone, Debug)]
pub struct Reaction {
    pub(super) kind: ReactionKind,
    pub(super) round_trip_s: RangeInclusive<f64>,
    pub(super) timeout_s: Option<f64>,
    /// The rate of a dropped sender, as a multiple of its normal one.
    pub(super) dropped_rate: f64,
    pub(super) seed: u64,
}

impl Reaction {
    /// Returns the highest result of [`Self::get_rate_factor`].
    pub fn get_max_rate_factor(&self) -> f64 {
        self.dropped_rate.max(1.0)
    }

    /// Returns the rate of the sender of `header` at `time_s`, as a multiple of its scheduled rate.
    /// `drops_s` are the disjoint intervals in which the filter dropped `header`, in ascending order.
    pub fn get_rate_factor(
        &self,
        header: &PacketHeader,
        time_s: f64,
        drops_s: &[Range<f64>],
    ) -> f64 {
        let [position, spread] = [0, 1]
            .map(|index| convert_to_fraction(derive_seed(self.seed, &[header.src_addr, index])));
        let (min_s, max_s) = self.round_trip_s.clone().into_inner();
        let round_trip_s = min_s + position * (max_s - min_s);
        let timeout_s = self.timeout_s.unwrap_or(match self.kind {
            ReactionKind::Stall => MIN_STALL_TIMEOUT_S + round_trip_s,
            ReactionKind::Arrivals | ReactionKind::Retry => round_trip_s,
            ReactionKind::Wait | ReactionKind::Pause => DEFAULT_TIMEOUT_S,
        });
        let timeout_s = match self.kind {
            ReactionKind::Pause => timeout_s,
            _ => timeout_s * (1.0 + TIMEOUT_SPREAD * spread),
        };
        let mut resumption_s = f64::NEG_INFINITY;
        for drop_s in drops_s {
            // Packets are in flight for one round trip, and a shorter loss is repaired without a timeout.
            let stall_s = drop_s.start.max(resumption_s) + round_trip_s;
            if stall_s > time_s.min(drop_s.end) {
                continue;
            }
            resumption_s = match self.kind {
                ReactionKind::Pause => stall_s + timeout_s,
                _ => self.find_delivery_s(stall_s, timeout_s, drops_s) + round_trip_s,
            };
            if time_s < resumption_s {
                return self.dropped_rate;
            }
        }
        if self.kind != ReactionKind::Stall {
            return 1.0;
        }
        let round_trip_count = (time_s - resumption_s) / round_trip_s;
        (round_trip_count - SLOW_START_ROUND_TRIPS).min(0.0).exp2()
    }

    /// Returns the time of the first retransmission after `stall_s` that is not dropped.
    fn find_delivery_s(&self, stall_s: f64, mut timeout_s: f64, drops_s: &[Range<f64>]) -> f64 {
        let mut attempt_s = stall_s + timeout_s;
        for drop_s in drops_s {
            while drop_s.contains(&attempt_s) {
                if self.kind == ReactionKind::Stall && drop_s.end.is_finite() {
                    timeout_s *= 2.0;
                    attempt_s += timeout_s;
                } else {
                    attempt_s += (((drop_s.end - attempt_s) / timeout_s).floor() + 1.0) * timeout_s;
                }
            }
        }
        attempt_s
    }
}
