//! The contents of a decoded datagram, in sFlow's terms.

use std::net::IpAddr;

use flooddrop_core::frame::FrameSection;
use flooddrop_core::{Field, Fragment, PacketHeader};

pub(crate) const INTERFACE_UNKNOWN: u32 = 0;
/// The exporting device itself sent or received the packet.
pub(crate) const INTERFACE_INTERNAL: u32 = 0x3fff_ffff;

/// One sampled packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowSample {
    /// The packet's header. If the exporter sent decoded fields instead of raw bytes, it is
    /// [`PacketHeader::TRUNCATED`].
    pub header: PacketHeader,
    /// The number of packets that the sample stands for. Never zero in a decoded sample.
    pub sampling_rate: u32,
}

impl FlowSample {
    /// A sampler on a host sees packets after receive offload has merged them, but rules apply
    /// before that. No longer packet than 1,500 bytes crosses the Internet, so this replaces a
    /// longer TCP or UDP packet with the full-size segments that it was made of.
    #[must_use]
    pub fn split_merged_packet(mut self) -> Self {
        const MTU: u16 = 1500;
        const HEADER_BYTES: u16 = 40;
        let header = &mut self.header;
        if header.length > MTU
            && header.fragment() == Fragment::None
            && header.has_field(Field::DstPort)
        {
            let segment_count = (header.length - HEADER_BYTES).div_ceil(MTU - HEADER_BYTES);
            self.sampling_rate = self.sampling_rate.saturating_mul(segment_count.into());
            header.length = MTU;
            header.attributes |= PacketHeader::MERGED;
        }
        self
    }
}

/// The counters of a data source, as of one flow sample. They wrap around.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SampleCounters {
    /// Increases by 1 with each flow sample that the data source sends.
    pub(crate) sequence_number: u32,
    /// The total of the packets that could have been sampled.
    pub(crate) sample_pool: u32,
    /// The total of the samples that were dropped for lack of resources.
    pub(crate) drop_count: u32,
}

/// The direction in which a packet crossed the interface that sampled it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum SampleDirection {
    /// Also stands for an exporter that does not say.
    #[default]
    Ingress,
    /// The interfaces do not show the direction, as for a multicast packet at an output interface.
    Unknown,
    /// `input` is the interface on which the packet had entered the device.
    Egress { input: u32 },
}

/// Where and how a [`FlowSample`] was taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SampleDetails {
    /// The type and the index of the data source. Type 0 is an interface.
    pub(crate) source_id: [u32; 2],
    /// The format and the index of the input interface.
    pub(crate) input: [u32; 2],
    pub(crate) counters: SampleCounters,
    pub(crate) direction: SampleDirection,
    /// The header inside a tunnel packet.
    pub(crate) inner_header: Option<PacketHeader>,
}

/// A decoded datagram.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Datagram {
    /// The address that the exporter claims, which is not authenticated.
    pub agent_address: Option<IpAddr>,
    /// Distinguishes the datagram streams of one exporter.
    pub sub_agent_id: u32,
    /// Increases by 1 with each datagram of a stream.
    pub sequence_number: u32,
    /// The flow samples that hold an IP packet.
    pub samples: Vec<FlowSample>,
    /// One element for each of `samples`.
    pub(crate) details: Vec<SampleDetails>,
    /// Empty unless the decoder copies them. Otherwise it has the bytes of each of `samples`, or `None`
    /// if the exporter sent only decoded fields.
    pub sections: Vec<Option<FrameSection>>,
    /// The other flow samples: not IP, malformed, or with a sampling rate of zero.
    pub skipped_sample_count: usize,
    /// Whether every gap in `sequence_number` shows lost samples.
    pub(crate) is_gap_a_loss: bool,
    /// The flow records, which sum up many packets. They are no input for detection: as samples, their
    /// merged TCP flags led to rules against legitimate traffic (`journal/ipfix.md`).
    pub flow_record_count: usize,
    /// The sets of records that could not be read, because their template has not arrived.
    pub unreadable_set_count: usize,
    /// The samples that count as one packet each, because their sampling rate is unknown.
    pub unscaled_sample_count: usize,
}
