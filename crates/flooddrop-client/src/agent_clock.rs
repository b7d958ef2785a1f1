//! The wall clock of the agent that the command asks. Times in replies are relative to that clock,
//! and the clock of the operator's host may differ from it.

use std::sync::OnceLock;
use std::time::{Duration, Instant, SystemTime};

/// A `Date` header has whole seconds, and a server may cache it for one more.
const RESOLUTION: Duration = Duration::from_secs(2);

/// The agent's time at an instant, if this host's clock disagrees with it.
static AGENT_TIME: OnceLock<(SystemTime, Instant)> = OnceLock::new();

/// Compares this host's clock with the `Date` header of a reply that has just arrived.
pub(crate) fn record_date_header(value: &str) {
    if let Ok(time) = httpdate::parse_http_date(value)
        && !time.elapsed().is_ok_and(|age| age < RESOLUTION)
    {
        AGENT_TIME.get_or_init(|| (time, Instant::now()));
    }
}

/// Returns the agent's current time, or this host's before the first reply.
pub(crate) fn read_agent_time() -> SystemTime {
    AGENT_TIME
        .get()
        .map_or_else(SystemTime::now, |(time, instant)| *time + instant.elapsed())
}
