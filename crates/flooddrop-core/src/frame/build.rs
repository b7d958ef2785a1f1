//! Rebuilds the start of a frame from a [`PacketHeader`], for evidence files and sFlow samples.

use etherparse::checksum::Sum16BitWords;
use etherparse::{EtherType, IpNumber};

use super::{
    ETHERNET_HEADER_BYTES, IPV4_HEADER_BYTES, IPV4_MORE_FRAGMENTS, IPV6_HEADER_BYTES,
    IPV6_MORE_FRAGMENTS, TCP_HEADER_BYTES, UDP_HEADER_BYTES,
};
use crate::{Family, Fragment, PacketHeader, protocol};

const IPV6_FRAGMENT_HEADER_BYTES: usize = 8;
/// The offset written for a later fragment, in units of 8 bytes.
const LATER_FRAGMENT_OFFSET: u16 = 185;

/// Like [`build_ip`], behind an Ethernet header with locally administered addresses.
/// Returns the length of the whole frame.
pub fn build_ethernet(header: &PacketHeader, buffer: &mut Vec<u8>) -> usize {
    let ether_type = match header.family() {
        Family::V4 => EtherType::IPV4,
        Family::V6 => EtherType::IPV6,
    };
    write_words(buffer, &[0x0200, 0, 1, 0x0200, 0, 2, ether_type.0]);
    ETHERNET_HEADER_BYTES + build_ip(header, buffer)
}

/// Appends the IP and transport headers of `header` and up to 4 payload bytes, as in a truncated
/// capture. Fields that `header` does not hold are zero, transport checksums included.
///
/// Returns the length of the whole packet: `header.length`, or the size of its headers if that is more.
pub fn build_ip(header: &PacketHeader, buffer: &mut Vec<u8>) -> usize {
    let ip_bytes = match (header.family(), header.fragment()) {
        (Family::V4, _) => IPV4_HEADER_BYTES,
        (Family::V6, Fragment::None) => IPV6_HEADER_BYTES,
        (Family::V6, _) => IPV6_HEADER_BYTES + IPV6_FRAGMENT_HEADER_BYTES,
    };
    let transport_bytes = match header.protocol {
        _ if !header.has_transport() => 0,
        protocol::TCP => TCP_HEADER_BYTES,
        protocol::UDP | protocol::ICMP | protocol::ICMPV6 => UDP_HEADER_BYTES,
        _ => 0,
    };
    let packet_bytes = usize::from(header.length).max(ip_bytes + transport_bytes);
    let start = buffer.len();
    match header.family() {
        Family::V4 => write_ipv4(header, packet_bytes, buffer),
        Family::V6 => write_ipv6(header, packet_bytes, buffer),
    }
    if header.has_transport() {
        write_transport(header, packet_bytes - ip_bytes, buffer);
    }
    buffer.truncate(start + packet_bytes);
    packet_bytes
}

fn write_ipv4(header: &PacketHeader, packet_bytes: usize, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    let fragment_word = match header.fragment() {
        Fragment::None => 0,
        Fragment::First => IPV4_MORE_FRAGMENTS,
        Fragment::Later => LATER_FRAGMENT_OFFSET,
    };
    write_words(
        buffer,
        &[0x4500, encode_length(packet_bytes), 0, fragment_word],
    );
    buffer.extend([header.ttl, header.protocol, 0, 0]);
    buffer.extend(&header.src_addr.to_be_bytes()[..4]);
    buffer.extend(&header.dst_addr.to_be_bytes()[..4]);
    let checksum = Sum16BitWords::new()
        .add_slice(&buffer[start..])
        .ones_complement();
    buffer[start + 10..start + 12].copy_from_slice(&checksum.to_ne_bytes());
}

fn write_ipv6(header: &PacketHeader, packet_bytes: usize, buffer: &mut Vec<u8>) {
    let fragment_word = match header.fragment() {
        Fragment::None => None,
        Fragment::First => Some(IPV6_MORE_FRAGMENTS),
        Fragment::Later => Some(LATER_FRAGMENT_OFFSET << 3),
    };
    let next_header =
        fragment_word.map_or(header.protocol, |_| IpNumber::IPV6_FRAGMENTATION_HEADER.0);
    write_words(
        buffer,
        &[0x6000, 0, encode_length(packet_bytes - IPV6_HEADER_BYTES)],
    );
    buffer.extend([next_header, header.ttl]);
    buffer.extend(header.src_addr.to_be_bytes());
    buffer.extend(header.dst_addr.to_be_bytes());
    if let Some(fragment_word) = fragment_word {
        write_words(
            buffer,
            &[u16::from(header.protocol) << 8, fragment_word, 0, 0],
        );
    }
}

fn write_transport(header: &PacketHeader, segment_bytes: usize, buffer: &mut Vec<u8>) {
    let PacketHeader {
        src_port,
        dst_port,
        tcp_window,
        ..
    } = *header;
    match header.protocol {
        protocol::TCP => {
            let offset_and_flags = 0x5000 | u16::from(header.tcp_flags);
            write_words(
                buffer,
                &[
                    src_port,
                    dst_port,
                    0,
                    0,
                    0,
                    0,
                    offset_and_flags,
                    tcp_window,
                    0,
                    0,
                ],
            );
        }
        protocol::UDP => write_words(
            buffer,
            &[src_port, dst_port, encode_length(segment_bytes), 0],
        ),
        protocol::ICMP | protocol::ICMPV6 => {
            write_words(buffer, &[src_port << 8 | dst_port, 0, 0, 0]);
        }
        _ => {}
    }
    buffer.extend(header.payload_prefix.to_be_bytes());
}

fn encode_length(byte_count: usize) -> u16 {
    u16::try_from(byte_count).unwrap_or(u16::MAX)
}

fn write_words(buffer: &mut Vec<u8>, words: &[u16]) {
    buffer.extend(words.iter().flat_map(|word| word.to_be_bytes()));
}
