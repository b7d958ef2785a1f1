//! What the filter reports about a packet.

use serde::{Deserialize, Serialize};

use crate::{PacketHeader, RuleId};

/// The filter's answer for one packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Verdict {
    /// Deliver the packet.
    #[default]
    Pass,
    /// Discard the packet.
    Drop,
}

/// A packet chosen at random, whatever its verdict. Allowlisted packets are never samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The packet's header.
    pub header: PacketHeader,
    /// The number of packets that the sample stands for: N for a sampling rate of 1 in N.
    pub weight: u32,
    /// The drop or rate-limit rule that matched, in enforce or in observe mode.
    pub rule: Option<RuleId>,
    /// What the filter did with the packet.
    pub verdict: Verdict,
}
