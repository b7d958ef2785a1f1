//! Rechecks the ports that were found to be served while a rule dropped `closed` packets.
//!
//! A firewall also keeps the kernel from rejecting packets. Once it no longer does, the flood that
//! the rule dropped must be `closed` again.

use std::collections::BTreeSet;

use flooddrop_core::{Connection, PacketHeader};

/// With this many samples, the rejections at other ports rarely look like those of the probed ports.
const MIN_SAMPLE_COUNT: u64 = 32;

/// One protocol's probed ports, and the samples that have passed since the last comparison.
#[derive(Default)]
pub(crate) struct ProbedPorts {
    ports: BTreeSet<u16>,
    initial_rejection_count: u64,
    probed_sample_count: u64,
    unserved_sample_count: u64,
}

impl ProbedPorts {
    pub(crate) fn add_ports(&mut self, ports: &[u16]) {
        self.ports.extend(ports);
    }

    pub(crate) fn iter_ports(&self) -> impl Iterator<Item = u16> {
        self.ports.iter().copied()
    }

    /// Counts the sample of a packet that has passed.
    pub(crate) fn record_sample(&mut self, header: &PacketHeader, is_unserved: bool) {
        if is_unserved {
            self.unserved_sample_count += 1;
        } else if header.connection() == Connection::Unknown
            && self.ports.contains(&header.dst_port)
        {
            self.probed_sample_count += 1;
        }
    }

    /// Takes the kernel's `total_count` of rejections. Removes and returns all ports if the kernel
    /// has rejected at least half of their packets.
    pub(crate) fn take_rejected_ports(
        &mut self,
        total_count: u64,
        sample_rate: u32,
    ) -> BTreeSet<u16> {
        if !self.ports.is_empty() && self.probed_sample_count < MIN_SAMPLE_COUNT {
            return BTreeSet::new();
        }
        // The factor of 2 allows for the sampling error at other ports.
        let min_count = (self.probed_sample_count / 2 + 2 * self.unserved_sample_count)
            * u64::from(sample_rate);
        let is_rejected = total_count.saturating_sub(self.initial_rejection_count) >= min_count;
        self.initial_rejection_count = total_count;
        (self.probed_sample_count, self.unserved_sample_count) = (0, 0);
        if is_rejected {
            std::mem::take(&mut self.ports)
        } else {
            BTreeSet::new()
        }
    }
}
