//! The `[agent.xdp]` table.

use std::path::PathBuf;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

/// The agent renews the lease once a second, and may be late by a stalled write.
const MIN_LEASE_S: u32 = 3;

/// How the kernel filter receives packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum XdpMode {
    /// `Native`, or `Generic` if the driver refuses that. `Libxdp` if an interface has its dispatcher.
    #[default]
    Auto,
    /// In the driver.
    Native,
    /// After the driver, which works on every interface but costs more per packet.
    Generic,
    /// From another XDP program, which tail-calls `bpf/flooddrop-entry` in the runtime directory.
    Chained,
    /// As a component of libxdp's dispatcher, which other programs can join before or afterwards.
    Libxdp,
}

/// The settings of the kernel filter on `agent.interfaces`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct XdpSettings {
    /// How the filter receives packets.
    pub mode: XdpMode,
    /// Every packet passes once no agent has run for this many seconds.
    #[serde(deserialize_with = "deserialize_lease")]
    pub lease_s: u32,
    /// A pinned XDP program that receives the packets that pass.
    pub next_program: Option<PathBuf>,
    /// Whether the filter accepts frames of several buffers. Chained programs must agree on this.
    pub multi_buffer: bool,
    /// Whether an overloaded receive queue sheds its excess, with no rule. That keeps known clients
    /// served in a flood. It is off because it sheds first-time UDP clients from 90% load on, so turn
    /// it on where floods are likelier than such crowds (journal/admission-control.md).
    pub admission_control: bool,
}

impl Default for XdpSettings {
    fn default() -> Self {
        Self {
            mode: XdpMode::Auto,
            lease_s: 30,
            next_program: None,
            multi_buffer: true,
            admission_control: false,
        }
    }
}

impl XdpSettings {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

fn deserialize_lease<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    match u32::deserialize(deserializer)? {
        lease_s @ MIN_LEASE_S.. => Ok(lease_s),
        lease_s => Err(D::Error::custom(format!(
            "lease_s is {lease_s}, but must be at least {MIN_LEASE_S}"
        ))),
    }
}
