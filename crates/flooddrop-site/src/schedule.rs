//! The pace of rounds, which keeps a site within its datagram budget.
//!
//! The limits are 60 datagrams/s per server, and 150/s under attack. Each has a token bucket, whose
//! state travels in the results. With a bucket per server, the server with the most tokens would
//! set the pace and all others would have to be solicited.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const MIN_INTERVAL_MS: u16 = 50;
pub(crate) const NOMINAL_INTERVAL_MS: u16 = 100;
const MAX_INTERVAL_MS: u16 = 200;
/// A quiet round starts with the first shared wake-up in this interval, or else at its end. The
/// log's ticks are 100 ms apart, so within four rounds every second one starts a round.
pub(crate) const QUIET_INTERVALS_MS: Range<u16> = MAX_INTERVAL_MS - 20..MAX_INTERVAL_MS + 20;

/// While this bucket has tokens, periodic rounds run faster than nominal: 50 datagrams/s.
const IDLE_BUCKET: TokenBucket = TokenBucket {
    refill_ms: 20,
    capacity: 40,
};
/// An overdraft of the idle bucket is repaid over this many rounds. Repaying it at once would delay
/// the round after the first large summary, which is when a flood has just begun.
const IDLE_REPAYMENT_ROUNDS: u16 = 8;
/// Periodic rounds can overdraw a bucket. The limit keeps that from outlasting an attack.
const MAX_OVERDRAFT_MS: u16 = IDLE_REPAYMENT_ROUNDS * (NOMINAL_INTERVAL_MS - MIN_INTERVAL_MS);
/// Bounds all rounds: 111 datagrams/s and a burst of 280, or 1,391 in any 10 s.
const ATTACK_BUCKET: TokenBucket = TokenBucket {
    refill_ms: 9,
    capacity: 280,
};
/// Onset rounds leave this much of the burst to queries. Anyone can cause them, but only a query gives a rule.
pub(crate) const QUERY_RESERVE_COUNT: u16 = ATTACK_BUCKET.capacity / 2;
/// Periodic rounds use at most 100 datagrams/s, so that the burst refills during a long attack.
const PERIODIC_MS_PER_DATAGRAM: u16 = 10;

/// Counts datagrams per server. Its state is a debt: the time until it is full again.
struct TokenBucket {
    refill_ms: u16,
    capacity: u16,
}

impl TokenBucket {
    fn compute_debt_ms(&self, debt_ms: u16, elapsed_ms: u16, datagram_count: u16) -> u16 {
        let limit_ms = self.refill_ms * self.capacity + MAX_OVERDRAFT_MS;
        let cost_ms = self.refill_ms.saturating_mul(datagram_count);
        debt_ms
            .saturating_sub(elapsed_ms)
            .saturating_add(cost_ms)
            .min(limit_ms)
    }

    fn compute_wait_ms(&self, debt_ms: u16) -> u16 {
        debt_ms.saturating_sub(self.refill_ms * self.capacity)
    }
}

/// The state of the budget after a round.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Schedule {
    idle_debt_ms: u16,
    attack_debt_ms: u16,
    /// The datagrams of one contribution and of the result.
    payload_datagram_count: u16,
}

impl Schedule {
    pub(crate) const MAX_ENCODED_BYTES: usize = 9;

    /// Returns the state after a round that started `elapsed` after the previous one, and took
    /// `payload_datagram_count` and `overhead_count` datagrams per server.
    pub(crate) fn charge_round(
        self,
        elapsed: Duration,
        payload_datagram_count: usize,
        overhead_count: usize,
    ) -> Self {
        let elapsed_ms = u16::try_from(elapsed.as_millis()).unwrap_or(u16::MAX);
        let datagram_count =
            u16::try_from(payload_datagram_count + overhead_count).unwrap_or(u16::MAX);
        Self {
            idle_debt_ms: IDLE_BUCKET.compute_debt_ms(
                self.idle_debt_ms,
                elapsed_ms,
                datagram_count,
            ),
            attack_debt_ms: ATTACK_BUCKET.compute_debt_ms(
                self.attack_debt_ms,
                elapsed_ms,
                datagram_count,
            ),
            payload_datagram_count: u16::try_from(payload_datagram_count).unwrap_or(u16::MAX),
        }
    }

    /// Returns the time from the start of this round to the start of the next periodic one.
    pub(crate) fn compute_interval_ms(self) -> u16 {
        let repayment_ms = IDLE_BUCKET.compute_wait_ms(self.idle_debt_ms) / IDLE_REPAYMENT_ROUNDS;
        (MIN_INTERVAL_MS + repayment_ms)
            .min(NOMINAL_INTERVAL_MS)
            .max(ATTACK_BUCKET.compute_wait_ms(self.attack_debt_ms))
            .max(PERIODIC_MS_PER_DATAGRAM.saturating_mul(self.payload_datagram_count))
            .min(MAX_INTERVAL_MS)
    }

    /// Returns whether the burst still has `reserve_count` datagrams.
    pub(crate) fn allows_extra_round(self, reserve_count: u16) -> bool {
        let debt_ms = (self.attack_debt_ms).saturating_add(ATTACK_BUCKET.refill_ms * reserve_count);
        ATTACK_BUCKET.compute_wait_ms(debt_ms) == 0
    }
}
