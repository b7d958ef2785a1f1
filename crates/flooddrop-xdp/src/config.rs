//! The settings of the kernel data plane.

use std::path::PathBuf;
use std::time::Duration;

use crate::sys::Hook;

/// How the filter receives packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AttachMode {
    /// Native XDP, or generic XDP if the driver refuses that. `Libxdp` if an interface has its dispatcher.
    #[default]
    Auto,
    /// In the driver, before the kernel allocates a socket buffer.
    Native,
    /// After the driver. It works on every interface, but costs more per packet.
    Generic,
    /// Another XDP program owns the interfaces, and tail-calls `flooddrop-entry` in the pin directory.
    Chained,
    /// As a component of libxdp's dispatcher, which other programs can join before or afterwards.
    Libxdp,
}

/// The settings of an [`XdpDataPlane`](crate::XdpDataPlane).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct XdpConfig {
    /// The names of the network interfaces.
    pub interfaces: Vec<String>,
    /// How the filter receives their packets.
    pub mode: AttachMode,
    /// One packet in `sample_rate` is sampled.
    pub sample_rate: u32,
    /// The number of packets that each frame stands for: 1, except for thinned traffic. At most `sample_rate`.
    pub packet_weight: u32,
    /// Every packet passes once the lease has not been renewed for this long.
    pub lease: Duration,
    /// A directory on a BPF file system. With one, the programs, rules and connection state outlive
    /// the process, and the next process with the same directory takes them over.
    pub pin_directory: Option<PathBuf>,
    /// A pinned XDP program that receives the packets that pass.
    pub next_program: Option<PathBuf>,
    /// Whether the programs accept frames of several buffers, which native XDP needs for jumbo
    /// frames. Programs that call each other must agree on this.
    pub is_multi_buffer: bool,
    /// Whether an overloaded receive queue sheds its excess. That needs a `packet_weight` of 1.
    pub has_admission_control: bool,
    /// Further global rules are reported and not enforced. Allowlist entries and local rules always fit.
    pub max_rule_count: usize,
}

impl Default for XdpConfig {
    fn default() -> Self {
        Self {
            interfaces: Vec::new(),
            mode: AttachMode::Auto,
            sample_rate: 1000,
            packet_weight: 1,
            lease: Duration::from_secs(30),
            pin_directory: None,
            next_program: None,
            is_multi_buffer: true,
            has_admission_control: true,
            max_rule_count: 5 << 18,
        }
    }
}

impl XdpConfig {
    pub(crate) fn get_dense_weight(&self) -> Option<u32> {
        flooddrop_core::onset::compute_dense_weight(self.sample_rate, self.packet_weight)
    }

    /// Returns the number of frames that a sample stands for.
    pub(crate) fn get_frames_per_sample(&self) -> u32 {
        (self.sample_rate / self.packet_weight).max(1)
    }

    pub(crate) fn get_hook(&self) -> Hook {
        Hook::Xdp {
            is_multi_buffer: self.is_multi_buffer,
        }
    }
}
