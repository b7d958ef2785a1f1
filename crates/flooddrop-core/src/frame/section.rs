//! The captured start of a frame.

use super::parse::{LinkType, parse_ip, skip_link_headers};

/// The start of a frame, as it was received.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FrameSection {
    /// The protocol of the first byte.
    pub link_type: LinkType,
    /// The captured bytes.
    pub bytes: Vec<u8>,
    /// The length of the whole frame.
    pub frame_length: u32,
}

impl FrameSection {
    /// Copies `bytes`, which may be cut off, and takes the frame's length from its IP header.
    pub fn from_bytes(link_type: LinkType, bytes: &[u8]) -> Self {
        let frame_length = find_packet_end(link_type, bytes).unwrap_or_default();
        Self {
            link_type,
            bytes: bytes.to_vec(),
            frame_length: frame_length.max(bytes.len()).try_into().unwrap_or(u32::MAX),
        }
    }
}

/// Returns the offset at which the IP packet in `frame` ends, if its header states a length.
pub fn find_packet_end(link_type: LinkType, frame: &[u8]) -> Option<usize> {
    let packet = skip_link_headers(link_type, frame)?;
    let length = parse_ip(packet)?.length;
    (length > 0).then(|| frame.len() - packet.len() + usize::from(length))
}
