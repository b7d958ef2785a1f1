//! pcap and pcapng files. The format is recognized by its magic number, never by the file name.

mod frames;
mod pcapng;
mod pcapng_writer;
mod write;

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::time::Duration;

use flooddrop_core::frame::{LinkType, ParsedPacket, parse_frame};
use flooddrop_core::{PacketHeader, protocol};

pub use self::frames::{CaptureError, Frame, visit_frames};
pub use self::pcapng::MAX_RECORD_BYTES;
pub use self::pcapng_writer::{PcapNgEncoder, PcapNgPacket, get_link_type_number};
pub use self::write::write_pcap;
use crate::sflow::{self, FlowSample};

/// The most packets that [`read_capture`] holds in memory, at 80 bytes each.
pub const MAX_PACKETS: usize = 20_000_000;

/// An IP packet in a capture, or in an sFlow datagram in a capture.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CapturedPacket {
    /// The time since the Unix epoch. Merged captures are not always in time order.
    pub timestamp: Duration,
    /// The packet's header.
    pub header: PacketHeader,
    /// The number of packets that this one stands for: an sFlow sample's sampling rate, or else 1.
    pub weight: u32,
}

/// The traffic that a capture describes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Capture {
    /// The IP packets in file order. Each sFlow datagram is replaced by the packets that it samples.
    pub packets: Vec<CapturedPacket>,
    /// The number of frames in the file.
    pub frame_count: usize,
    /// The frames that hold no IP packet, or one that the capturing host sent.
    pub skipped_frame_count: usize,
    /// The frames that hold an sFlow version 5 datagram.
    pub sflow_datagram_count: usize,
    /// The flow samples in those datagrams, including any that hold no IP packet.
    pub sflow_sample_count: usize,
}

/// Reads the pcap or pcapng file at `path`.
pub fn read_capture(path: &Path) -> Result<Capture, CaptureError> {
    read_capture_from(open_file(path)?, path)
}

/// Reads a pcap or pcapng stream. Errors call it `path`.
pub fn read_capture_from(reader: impl Read, path: &Path) -> Result<Capture, CaptureError> {
    let mut capture = Capture::default();
    visit_frames(reader, path, |frame| {
        capture.add_frame(&frame, |packet| packet.header);
        if capture.packets.len() > MAX_PACKETS {
            return Err(format!(
                "more than {MAX_PACKETS} packets; split the file, for example with `editcap -c`"
            ));
        }
        Ok(())
    })?;
    Ok(capture)
}

/// Calls `visit` with each packet of the file at `path`, in constant memory. Unlike
/// [`read_capture`], this marks the fields that were not captured, and splits merged packets.
pub fn visit_samples(path: &Path, mut visit: impl FnMut(FlowSample)) -> Result<(), CaptureError> {
    let mut capture = Capture::default();
    visit_frames(open_file(path)?, path, |frame| {
        capture.add_frame(&frame, ParsedPacket::to_sampled_header);
        for CapturedPacket { header, weight, .. } in capture.packets.drain(..) {
            visit(
                FlowSample {
                    header,
                    sampling_rate: weight,
                }
                .split_merged_packet(),
            );
        }
        Ok(())
    })
}

fn open_file(path: &Path) -> Result<File, CaptureError> {
    File::open(path).map_err(|cause| CaptureError::Open {
        path: path.to_owned(),
        cause,
    })
}

impl Capture {
    fn add_frame<'a>(
        &mut self,
        frame: &Frame<'a>,
        get_header: impl Fn(&ParsedPacket<'a>) -> PacketHeader,
    ) {
        self.frame_count += 1;
        let Some(packet) = frame
            .link_type
            .and_then(|link_type| parse_frame(link_type, frame.bytes))
        else {
            self.skipped_frame_count += 1;
            return;
        };
        let mut add_packet = |header, weight| {
            self.packets.push(CapturedPacket {
                timestamp: frame.timestamp,
                header,
                weight,
            });
        };
        if let Some(datagram) = decode_sflow(&packet) {
            self.sflow_datagram_count += 1;
            self.sflow_sample_count += datagram.samples.len() + datagram.skipped_sample_count;
            for sample in datagram.samples {
                add_packet(sample.header, sample.sampling_rate);
            }
        } else if is_outbound(frame) {
            self.skipped_frame_count += 1;
        } else {
            add_packet(get_header(&packet), 1);
        }
    }
}

/// Returns whether the link header says that the capturing host sent `frame`. No rule applies to it.
fn is_outbound(frame: &Frame) -> bool {
    const PACKET_OUTGOING: u8 = 4;
    match frame.link_type {
        Some(LinkType::LinuxCookedV1) => frame.bytes.starts_with(&[0, PACKET_OUTGOING]),
        Some(LinkType::LinuxCookedV2) => frame.bytes.get(10) == Some(&PACKET_OUTGOING),
        _ => false,
    }
}

/// Collectors often use another port than the registered one. There, a datagram counts as sFlow only
/// if it holds a valid flow sample.
fn decode_sflow(packet: &ParsedPacket) -> Option<crate::exporter::Datagram> {
    if packet.header.protocol != protocol::UDP {
        return None;
    }
    sflow::decode_datagram(packet.payload)
        .ok()
        .filter(|datagram| packet.header.dst_port == sflow::PORT || !datagram.samples.is_empty())
}
