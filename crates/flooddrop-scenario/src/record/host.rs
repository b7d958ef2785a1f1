//! What a launcher records about its host.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostDescription {
    pub address: IpAddr,
    /// In ascending order, and not empty.
    pub nodes: Vec<usize>,
    pub core_count: usize,
    /// Whether the nodes' data directories are in memory, where a sync costs nothing.
    pub is_on_tmpfs: bool,
    /// The most by which its time 0 differs from the first host's, if that was measured.
    pub clock_error_s: Option<f64>,
}

/// The time of all cores of a host, in clock ticks or as percentages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CpuTime {
    /// In processes, including their system calls.
    pub computing: f64,
    /// In interrupt handlers, which run most of the network stack.
    pub network: f64,
    /// Idle while a process waits for a disk.
    pub disk: f64,
    /// Given to other tenants by the hypervisor.
    pub stolen: f64,
    /// Idle: every process waits for a timer or a message.
    pub waiting: f64,
}

impl CpuTime {
    pub fn to_array(self) -> [f64; 5] {
        [
            self.computing,
            self.network,
            self.disk,
            self.stolen,
            self.waiting,
        ]
    }

    /// Returns `self + factor * other`.
    #[must_use]
    pub fn add_multiple(self, other: Self, factor: f64) -> Self {
        Self {
            computing: self.computing + factor * other.computing,
            network: self.network + factor * other.network,
            disk: self.disk + factor * other.disk,
            stolen: self.stolen + factor * other.stolen,
            waiting: self.waiting + factor * other.waiting,
        }
    }

    /// Returns `None` if no time was counted.
    pub fn convert_to_percent(self) -> Option<Self> {
        let total: f64 = self.to_array().iter().sum();
        (total > 0.0).then(|| Self::default().add_multiple(self, 100.0 / total))
    }

    /// Returns the time in which no core was available to another process.
    pub fn sum_busy_time(self) -> f64 {
        self.computing + self.network + self.stolen
    }
}

/// A host's totals since it booted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostCounters {
    pub cpu_ticks: CpuTime,
    /// On the interface that has sent most, other than loopback.
    pub sent_bytes: u64,
}
