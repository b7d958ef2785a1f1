//! The time of a run. All processes share the system clock; a node's emulated skew is not in it.

use std::time::Duration;

use flooddrop_net::host::read_system_unix_ms;

pub(crate) fn read_unix_s() -> f64 {
    read_system_unix_ms() as f64 / 1e3
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct RunClock {
    /// The scenario's time 0.
    pub(crate) start_unix_ms: u64,
}

impl RunClock {
    pub(crate) fn get_start_unix_s(self) -> f64 {
        self.start_unix_ms as f64 / 1e3
    }

    /// Returns the seconds since time 0, which are negative before it.
    pub(crate) fn read_time_s(self) -> f64 {
        read_unix_s() - self.get_start_unix_s()
    }

    pub(crate) async fn sleep_until(self, time_s: f64) {
        let remaining_s = time_s - self.read_time_s();
        if remaining_s > 0.0 {
            tokio::time::sleep(Duration::from_secs_f64(remaining_s)).await;
        }
    }
}
