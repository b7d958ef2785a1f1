//! Encodes headers as a switch would export them, for tests and benchmarks.

use std::net::IpAddr;

use flooddrop_core::frame::build_ethernet;

use super::FlowSample;
use super::format::{
    ADDRESS_IPV4, ADDRESS_IPV6, FORMAT_FLOW_SAMPLE, FORMAT_SAMPLED_HEADER, HEADER_ETHERNET, VERSION,
};

/// The most samples that always fit a datagram of 1,400 bytes.
pub const MAX_SAMPLES_PER_DATAGRAM: usize = 8;

const FRAME_CHECK_BYTES: u32 = 4;
const INPUT_INTERFACE: u32 = 1;
const OUTPUT_INTERFACE: u32 = 2;

/// Returns a datagram with one compact flow sample, holding a raw Ethernet header, per element of `samples`.
/// The samples' sequence numbers and pools are continuous if consecutive datagrams have equally many samples.
pub fn encode_datagram(
    agent_address: IpAddr,
    sequence_number: u32,
    samples: &[FlowSample],
) -> Vec<u8> {
    let build_section = |sample: &FlowSample| {
        let mut frame = Vec::with_capacity(88);
        let frame_length = build_ethernet(&sample.header, &mut frame);
        (frame, frame_length, sample.sampling_rate)
    };
    encode_sections(
        agent_address,
        sequence_number,
        samples.iter().map(build_section),
    )
}

/// Like [`encode_datagram`], for whole Ethernet `frames`.
pub fn encode_frames(
    agent_address: IpAddr,
    sequence_number: u32,
    sampling_rate: u32,
    frames: &[Vec<u8>],
) -> Vec<u8> {
    let sections = frames
        .iter()
        .map(|it| (it.clone(), it.len(), sampling_rate));
    encode_sections(agent_address, sequence_number, sections)
}

/// The start of a frame, the frame's length, and its sampling rate.
type Section = (Vec<u8>, usize, u32);

fn encode_sections(
    agent_address: IpAddr,
    sequence_number: u32,
    samples: impl ExactSizeIterator<Item = Section>,
) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(40 + 152 * samples.len());
    let (address_type, octets): (_, &[u8]) = match agent_address {
        IpAddr::V4(address) => (ADDRESS_IPV4, &address.octets()),
        IpAddr::V6(address) => (ADDRESS_IPV6, &address.octets()),
    };
    let (sub_agent_id, uptime_ms, sample_count) = (0, 0, encode_length(samples.len()));
    write_words(&mut buffer, &[VERSION, address_type]);
    buffer.extend(octets);
    write_words(
        &mut buffer,
        &[sub_agent_id, sequence_number, uptime_ms, sample_count],
    );
    for (index, sample) in (1..).zip(samples) {
        let sample_number = sequence_number
            .wrapping_mul(sample_count)
            .wrapping_add(index);
        write_flow_sample(&mut buffer, sample_number, sample);
    }
    buffer
}

fn write_flow_sample(buffer: &mut Vec<u8>, sequence_number: u32, section: Section) {
    let (frame, frame_length, sampling_rate) = section;
    let frame_length = encode_length(frame_length) + FRAME_CHECK_BYTES;
    let (sample_pool, drops, record_count) = (sequence_number.wrapping_mul(sampling_rate), 0, 1);
    write_words(buffer, &[FORMAT_FLOW_SAMPLE]);
    write_opaque(buffer, |buffer| {
        write_words(buffer, &[sequence_number, INPUT_INTERFACE]);
        write_words(buffer, &[sampling_rate, sample_pool, drops]);
        write_words(buffer, &[INPUT_INTERFACE, OUTPUT_INTERFACE]);
        write_words(buffer, &[record_count, FORMAT_SAMPLED_HEADER]);
        write_opaque(buffer, |buffer| {
            write_words(buffer, &[HEADER_ETHERNET, frame_length, FRAME_CHECK_BYTES]);
            write_opaque(buffer, |buffer| buffer.extend(&frame));
        });
    });
}

/// Writes the length of what `write_body` appends, that body, and its padding.
fn write_opaque(buffer: &mut Vec<u8>, write_body: impl FnOnce(&mut Vec<u8>)) {
    write_words(buffer, &[0]);
    let start = buffer.len();
    write_body(buffer);
    let length = encode_length(buffer.len() - start);
    buffer[start - 4..start].copy_from_slice(&length.to_be_bytes());
    buffer.resize(buffer.len().next_multiple_of(4), 0);
}

fn write_words(buffer: &mut Vec<u8>, words: &[u32]) {
    buffer.extend(words.iter().flat_map(|word| word.to_be_bytes()));
}

fn encode_length(length: usize) -> u32 {
    u32::try_from(length).unwrap_or(u32::MAX)
}
