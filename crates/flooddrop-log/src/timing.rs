//! The timers of the stream and its failover. The leader's tick is the only periodic signal, so most
//! are multiples of its interval.

use std::time::Duration;

/// The longest time between the leader's commands, and so the resolution of expiry.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The resolution of a client's timers during a failover. A timer that fires later than this means
/// that the process itself was stalled.
pub(crate) const TIMER_RESOLUTION: Duration = Duration::from_millis(50);
/// The delay before a client retries a connection, or tries more upstreams.
pub(crate) const RETRY_DELAY: Duration = convert_ticks(2);
/// An upstream sends its subscribers a frame at least every 230 ms, so this much silence is a failure.
pub(crate) const SILENCE_TIMEOUT: Duration = convert_ticks(3);
/// Without a tick for this long, a node looks for another source of the log.
pub(crate) const STALL_TIMEOUT: Duration = convert_ticks(5);
/// An upstream sends the other connections of its site a frame at least every 550 ms. A new
/// connection over the WAN also delivers its first frame within this time.
pub(crate) const STANDBY_SILENCE_TIMEOUT: Duration = convert_ticks(10);
/// An upstream sends an unsubscribed connection over the WAN a report this often. The client asks
/// for one when it needs it sooner.
pub(crate) const IDLE_REPORT_INTERVAL: Duration = convert_ticks(25);
/// An upstream that sends, but delivers no tick or answers no probe for this long, has failed. A
/// server can try three upstreams in turn within the 5 s in which it must reflect the log.
pub(crate) const PROGRESS_TIMEOUT: Duration = convert_ticks(15);
/// A connection that stays silent or unopened for this long is replaced, since TCP's backoff would
/// otherwise outlast the partition.
pub(crate) const RECONNECT_TIMEOUT: Duration = convert_ticks(25);
/// How long a client keeps a decision about an upstream: long enough to try two others.
pub(crate) const HOLD_DOWN_DURATION: Duration = PROGRESS_TIMEOUT.saturating_mul(2);
/// The hold-down of a source that keeps failing doubles up to this.
pub(crate) const MAX_HOLD_DOWN_DURATION: Duration = Duration::from_secs(24);
/// A client sends a frame this often. An upstream closes a connection that has missed four.
pub(crate) const KEEPALIVE_INTERVAL: Duration = convert_ticks(50);

/// While this many requests of one priority are unanswered, a client sends further ones once per
/// [`SEND_INTERVAL`]. They then share a system call and a wake-up at the relay and at the leader.
pub(crate) const MIN_COALESCED_REQUESTS: usize = 32;
pub(crate) const SEND_INTERVAL: Duration = Duration::from_millis(5);

const fn convert_ticks(tick_count: u32) -> Duration {
    TICK_INTERVAL.saturating_mul(tick_count)
}
