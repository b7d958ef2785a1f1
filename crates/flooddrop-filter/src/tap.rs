//! Taps, which copy the packets of a match out of a data plane for the time of an operator's request.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use flooddrop_core::frame::{FrameSection, parse_frame};
use flooddrop_core::number::round_to_u64;
use flooddrop_core::source_set::SourceSet;
use flooddrop_core::{Match, PacketHeader, PacketView};

/// The taps that can be open on one server.
pub const MAX_TAP_COUNT: usize = 8;
/// A jumbo frame fits.
pub const MAX_TAPPED_BYTES: usize = 9216;
/// A tap takes every matching packet up to this rate, and a random sample of any higher one.
pub const TAP_RATE_PPS: u64 = 10_000;
/// The packets that a tap takes beyond [`TAP_RATE_PPS`] before it starts to sample.
pub const TAP_BURST_PACKETS: u64 = 2048;
/// After the burst, the sampling probability halves each time that the debt grows by this.
pub const PACKETS_PER_DOUBLING: u64 = 256;
/// Enough for any link, and leaves room in a `u32` weight.
pub const MAX_SAMPLING_EXPONENT: u64 = 24;

/// Returns `n`, where a tap takes the next matching packet with probability 1 / 2^n. `debt` counts
/// the taken packets, less [`repay_debt`]. It depends only on earlier packets, so the weight
/// 2^n makes every estimate unbiased.
pub const fn compute_sampling_exponent(debt: u64) -> u64 {
    let exponent = debt.saturating_sub(TAP_BURST_PACKETS) / PACKETS_PER_DOUBLING;
    if exponent < MAX_SAMPLING_EXPONENT {
        exponent
    } else {
        MAX_SAMPLING_EXPONENT
    }
}

/// Lowers `debt` by the packets that a tap may take in `elapsed`. Other threads only raise it.
pub fn repay_debt(debt: &AtomicU64, elapsed: Duration) {
    let repayment = round_to_u64(elapsed.as_secs_f64() * TAP_RATE_PPS as f64);
    debt.fetch_sub(repayment.min(debt.load(Relaxed)), Relaxed);
}

/// What a tap takes.
#[derive(Clone, Debug, Default)]
pub struct TapOptions {
    /// The packets, whether they pass, are allowlisted or are dropped.
    pub matcher: Match,
    /// The bytes of each frame, up to [`MAX_TAPPED_BYTES`]. With 0 it takes only headers.
    pub max_frame_bytes: usize,
}

impl TapOptions {
    /// Returns whether the tap takes the packet with `header`. It calls `copy_section` only for a
    /// condition on the payload. `source_set` is the set of the match, unless that is missing.
    pub fn selects_packet(
        &self,
        header: &PacketHeader,
        source_set: Option<&SourceSet>,
        copy_section: impl FnOnce() -> Option<FrameSection>,
    ) -> bool {
        let deferred = self.matcher.get_deferred();
        self.matcher.matches_header_conditions(header)
            && (deferred.source_set.is_none()
                || source_set.is_some_and(|set| set.contains(header.family(), header.src_addr)))
            && (!deferred.reads_payload()
                || copy_section().is_some_and(|section| {
                    let payload = find_payload(header, &section).unwrap_or_default();
                    deferred.matches_payload(&PacketView::new(header, payload))
                }))
    }
}

/// One packet that a tap has taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TappedPacket {
    /// The header that rules see: the inner one, for a packet from a tunnel source.
    pub header: PacketHeader,
    /// The number of packets that this one stands for.
    pub weight: u32,
    /// Whether the data plane dropped or challenged the packet.
    pub is_dropped: bool,
    /// When the packet, or the datagram that reported it, arrived.
    pub time: SystemTime,
    /// `None` if the source has only headers, or the tap takes no bytes.
    pub section: Option<FrameSection>,
}

impl TappedPacket {
    /// Returns the captured part of the transport payload that belongs to `header`.
    pub fn get_payload(&self) -> Option<&[u8]> {
        find_payload(&self.header, self.section.as_ref()?)
    }
}

fn find_payload<'a>(header: &PacketHeader, section: &'a FrameSection) -> Option<&'a [u8]> {
    let outer = parse_frame(section.link_type, &section.bytes)?;
    let identify = |header: &PacketHeader| (header.src_addr, header.dst_addr, header.protocol);
    if identify(&outer.header) == identify(header) {
        return Some(outer.payload);
    }
    Some(outer.parse_inner_packet()?.payload)
}

/// An open tap. Dropping it closes the tap, and may block for some milliseconds.
pub trait Tap: Send {
    /// Appends the packets that were taken since the previous call, and lowers the tap's debt.
    /// Returns how many taken packets were lost to a full buffer since then.
    fn drain_packets(&mut self, packets: &mut Vec<TappedPacket>) -> u64;
}
