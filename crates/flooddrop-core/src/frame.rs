//! Conversion between raw frames and packet headers.
//!
//! Floods are often malformed and samples are truncated, so parsing is lenient: it verifies no
//! checksum, and any packet with a complete fixed IP header gives a [`PacketHeader`]. The outermost
//! IP header counts, unless [`ParsedPacket::decapsulate`] opens a tunnel.
//!
//! ```
//! use flooddrop_core::{PacketHeader, frame, protocol};
//!
//! let mut header = PacketHeader::new([192, 0, 2, 1].into(), protocol::UDP);
//! (header.src_port, header.length) = (123, 468);
//! let mut bytes = Vec::new();
//! frame::build_ethernet(&header, &mut bytes);
//! assert_eq!(frame::parse_ethernet(&bytes), Some(header));
//! ```

mod build;
mod parse;
mod section;
pub mod tunnel;

pub use build::{build_ethernet, build_ip};
pub use parse::{LinkType, ParsedPacket, parse_ethernet, parse_frame, parse_ip};
pub use section::{FrameSection, find_packet_end};

const ETHERNET_HEADER_BYTES: usize = 14;
const IPV4_HEADER_BYTES: usize = 20;
const IPV6_HEADER_BYTES: usize = 40;
const TCP_HEADER_BYTES: usize = 20;
/// ICMP headers have this size too.
const UDP_HEADER_BYTES: usize = 8;
const IPV4_MORE_FRAGMENTS: u16 = 0x2000;
const IPV6_MORE_FRAGMENTS: u16 = 0x0001;

/// The IPv6 extension headers that the parser skips. If one follows the fragment header, it is the
/// protocol of the later fragments.
pub const EXTENSION_HEADERS: [u8; 8] = [0, 43, 44, 51, 60, 135, 139, 140];
/// After MPLS labels, a longer IPv6 payload fits no jumbo frame, so the bytes are not IPv6.
pub const MAX_MPLS_PAYLOAD_BYTES: u16 = 10_240;
