//! Tests of the crate's public API.

mod captures;
mod formats;
mod fuzz;
mod ipfix;
mod mutation;

use std::time::Duration;

use flooddrop_core::protocol::{ESP, GRE, ICMP, ICMPV6, TCP, UDP};
use flooddrop_core::{Field, PacketHeader};
use flooddrop_ingest::capture::write_pcap;
use flooddrop_ingest::sflow::{FlowSample, encode_datagram};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// Returns `count` headers of each family, with every kind of protocol and fragment.
fn draw_varied_headers(count: usize) -> Vec<PacketHeader> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let draw_header = |destination: &str| {
        let protocol = *[TCP, UDP, ICMP, ICMPV6, GRE, ESP, 253]
            .choose(&mut random)
            .unwrap();
        let mut header = PacketHeader::new(destination.parse().unwrap(), protocol);
        header.dst_addr |= random.random::<u128>() >> 16;
        (header.src_addr, header.tcp_flags) = random.random();
        for field in Field::ALL
            .into_iter()
            .filter(|&field| field != Field::Protocol)
        {
            header.set_value(field, random.random_range(0..=field.max_value()));
        }
        // The longest headers and the payload prefix need 72 bytes.
        header.length = header.length.max(72);
        header.normalize();
        header
    };
    ["198.18.0.0", "3fff::"]
        .into_iter()
        .flat_map(|destination| std::iter::repeat_n(destination, count))
        .map(draw_header)
        .collect()
}

/// Returns a pcap file with one of `headers` per millisecond.
fn encode_pcap(headers: &[PacketHeader]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_pcap(
        &mut bytes,
        (0..)
            .map(Duration::from_millis)
            .zip(headers.iter().copied()),
    )
    .unwrap();
    bytes
}

/// Returns an sFlow datagram with `headers` at a sampling rate of 1,000.
fn encode_sflow(headers: &[PacketHeader]) -> Vec<u8> {
    let samples: Vec<_> = headers
        .iter()
        .map(|&header| FlowSample {
            header,
            sampling_rate: 1000,
        })
        .collect();
    encode_datagram([127, 0, 0, 1].into(), 7, &samples)
}

fn encode_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

/// Returns a big-endian pcapng file with one raw UDP packet from port 53 in an enhanced packet block.
fn encode_pcapng() -> Vec<u8> {
    let section = [
        0x0a0d_0d0a,
        28,
        0x1a2b_3c4d,
        0x0001_0000,
        u32::MAX,
        u32::MAX,
        28,
    ];
    let interface = [1, 20, 101 << 16, 0, 20];
    let packet = [
        0x4500_001c,
        0,
        0x4011_0000,
        0xc000_0201,
        0xc612_0001,
        0x0035_0400,
        0x0008_0000,
    ];
    encode_words(
        &[
            &section[..],
            &interface,
            &[6, 60, 0, 0, 5_000_000, 28, 28],
            &packet,
            &[60],
        ]
        .concat(),
    )
}
