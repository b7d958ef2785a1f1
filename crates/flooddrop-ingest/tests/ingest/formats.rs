//! Frames, capture files and sFlow datagrams that the tests build themselves.

use std::time::Duration;

use flooddrop_core::frame::{build_ip, parse_ethernet, parse_ip};
use flooddrop_core::{Field, Match, PacketHeader};
use flooddrop_ingest::capture::read_capture_from;
use flooddrop_ingest::sflow::{MAX_SAMPLES_PER_DATAGRAM, SflowError, decode_datagram};

use crate::{draw_varied_headers, encode_pcap, encode_pcapng, encode_sflow, encode_words};

fn build_syn() -> (PacketHeader, Vec<u8>) {
    let fields = "dst_addr=198.18.0.1 src_addr=192.0.2.1 protocol=tcp src_port=40000 dst_port=443 \
                  ttl=57 tcp_flags=S tcp_window=64240 length=41 payload_prefix=0x61000000";
    let header = PacketHeader::try_from(&fields.parse::<Match>().unwrap()).unwrap();
    let mut packet = Vec::new();
    build_ip(&header, &mut packet);
    (header, packet)
}

#[test]
fn encapsulation_is_skipped_and_padding_is_not_payload() {
    let (header, packet) = build_syn();
    let encapsulations: [&[u8]; 4] = [
        &[0x08, 0x00],
        &[0x88, 0xa8, 0, 1, 0x81, 0x00, 0, 2, 0x08, 0x00],
        &[0x88, 0x47, 0, 1, 0, 64, 0, 2, 1, 64],
        &[0x88, 0x64, 0x11, 0, 0, 1, 0, 43, 0x00, 0x21],
    ];
    for encapsulation in encapsulations {
        assert_eq!(
            parse_ethernet(&[&[0; 12], encapsulation, &packet, &[0xff; 5]].concat()),
            Some(header)
        );
    }
    assert_eq!(
        parse_ethernet(&[&[0; 12][..], &[0x08, 0x06], &packet].concat()),
        None
    );
}

#[test]
fn incomplete_transport_header_gives_no_ports() {
    let (header, mut packet) = build_syn();
    let truncated = parse_ip(&packet[..30]).unwrap();
    assert_eq!(
        (truncated.dst_addr, truncated.get_value(Field::DstPort)),
        (header.dst_addr, None)
    );
    assert_eq!(parse_ip(&packet[..19]), None);
    for version_and_length in [0x4f, 0x41] {
        packet[0] = version_and_length;
        assert_eq!(parse_ip(&packet), Some(truncated));
    }
}

#[test]
fn written_pcap_reads_back() {
    let headers = draw_varied_headers(1000);
    let capture = read_capture_from(&*encode_pcap(&headers), "memory".as_ref()).unwrap();
    assert_eq!(
        capture
            .packets
            .iter()
            .map(|packet| packet.header)
            .collect::<Vec<_>>(),
        headers
    );
    assert_eq!(capture.packets[1500].timestamp, Duration::from_millis(1500));
}

#[test]
fn outbound_frames_of_a_cooked_capture_are_skipped() {
    // The link type, the header's length, and the offsets of its EtherType and packet type.
    for (link_type, header_bytes, ether_type_offset, packet_type_offset) in
        [(113, 16, 14, 1), (276, 20, 0, 10)]
    {
        let mut file = encode_words(&[0xa1b2_c3d4, 0x0002_0004, 0, 0, 65_535, link_type]);
        for packet_type in [0, 4] {
            let mut frame = [vec![0; header_bytes], build_syn().1].concat();
            (frame[ether_type_offset], frame[packet_type_offset]) = (0x08, packet_type);
            let length = u32::try_from(frame.len()).unwrap();
            file.extend([encode_words(&[0, 0, length, length]), frame].concat());
        }
        let capture = read_capture_from(&*file, "memory".as_ref()).unwrap();
        assert_eq!((capture.frame_count, capture.packets.len()), (2, 1));
    }
}

#[test]
fn big_endian_pcapng_is_read() {
    let packet = read_capture_from(&*encode_pcapng(), "memory".as_ref())
        .unwrap()
        .packets[0];
    assert_eq!(
        (packet.header.src_port, packet.timestamp),
        (53, Duration::from_secs(5))
    );
}

#[test]
fn invalid_string_in_an_unused_pcapng_block_is_ignored() {
    let name_resolution_block = [4, 28, 0x0001_0008, 0xc000_0201, 0xfffe_fd00, 0, 28];
    let bytes = [
        encode_pcapng(),
        encode_words(&name_resolution_block),
        encode_pcapng(),
    ]
    .concat();
    let count_packets = |bytes: &[u8]| {
        read_capture_from(bytes, "memory".as_ref())
            .unwrap()
            .packets
            .len()
    };
    assert_eq!(count_packets(&bytes), 2 * count_packets(&encode_pcapng()));
}

#[test]
fn invalid_strings_in_pcapng_options_are_ignored() {
    let (latin1_comment, millisecond_resolution) =
        ([0x0001_0003, 0xe9e8_ff00], [0x0009_0001, 3 << 24]);
    let valid = encode_pcapng();
    let append_options = |block: &[u8], options: &[u32]| {
        let length = encode_words(&[u32::try_from(block.len() + 4 * options.len()).unwrap()]);
        let body = &block[8..block.len() - 4];
        [&block[..4], &length, body, &encode_words(options), &length].concat()
    };
    let bytes = [
        append_options(&valid[..28], &latin1_comment),
        append_options(
            &valid[28..48],
            &[latin1_comment, millisecond_resolution].concat(),
        ),
        append_options(&valid[48..108], &latin1_comment),
    ];
    let capture = read_capture_from(&*bytes.concat(), "memory".as_ref()).unwrap();
    assert_eq!(
        (
            capture.packets[0].header.src_port,
            capture.packets[0].timestamp
        ),
        (53, Duration::from_secs(5000))
    );
}

#[test]
fn capture_errors_name_the_file_offset_and_cause() {
    let pcap = encode_pcap(&[build_syn().0; 2]);
    let cases: [(&[u8], &str); 6] = [
        (
            b"",
            "offset 0: not a pcap or pcapng capture: the file is empty",
        ),
        (
            b"name = 1",
            "offset 0: not a pcap or pcapng capture: unknown magic",
        ),
        (
            &encode_words(&[0xa1b2_c3d4, 0x0002_0004, 0, 0, 96, 105]),
            "offset 0: link type 105",
        ),
        (&pcap[..10], "offset 0: the record is truncated"),
        (
            &pcap[..pcap.len() - 1],
            "offset 95: the record is truncated",
        ),
        (
            &encode_pcapng()[..100],
            "offset 48: the record is truncated",
        ),
    ];
    for (bytes, expected) in cases {
        let message = read_capture_from(bytes, "bad.pcap".as_ref())
            .unwrap_err()
            .to_string();
        assert!(
            message.starts_with(&format!("bad.pcap, {expected}")),
            "{message}"
        );
    }
}

#[test]
fn encoded_sflow_decodes() {
    for headers in draw_varied_headers(1000).chunks(MAX_SAMPLES_PER_DATAGRAM) {
        let bytes = encode_sflow(headers);
        assert!(bytes.len() <= 1400);
        let datagram = decode_datagram(&bytes).unwrap();
        assert_eq!(
            (datagram.agent_address, datagram.sequence_number),
            (Some([127, 0, 0, 1].into()), 7)
        );
        assert_eq!(
            datagram
                .samples
                .iter()
                .map(|sample| sample.header)
                .collect::<Vec<_>>(),
            headers
        );
        assert!(
            datagram
                .samples
                .iter()
                .all(|sample| sample.sampling_rate == 1000)
        );
    }
}

#[test]
fn sflow_uses_decoded_fields_if_the_raw_header_is_malformed() {
    let (datagram_header, sample_header) = ([5, 0, 0, 1, 0, 1], [1, 84, 1, 1, 512, 0, 0, 1, 2, 2]);
    let truncated_raw_header = [1, 4, 1];
    let sampled_ipv4 = [3, 32, 60, 17, 0xc000_0201, 0xc612_0001, 53, 4000, 0, 0];
    let words = [
        &datagram_header[..],
        &sample_header,
        &truncated_raw_header,
        &sampled_ipv4,
    ];
    let datagram = decode_datagram(&encode_words(&words.concat())).unwrap();
    assert_eq!(datagram.samples[0].header.src_port, 53);
}

#[test]
fn sflow_skips_unknown_and_malformed_structures() {
    let build_expanded_sample = |sampling_rate| {
        let vendor_record = [9 << 12 | 1, 3, 0];
        let sampled_ipv4 = [3, 32, 60, 6, 0xc000_0201, 0xc612_0001, 1234, 443, 2, 0];
        [
            &[3, 100, 1, 0, 1, sampling_rate, 0, 0, 0, 1, 0, 2, 2][..],
            &vendor_record,
            &sampled_ipv4,
            &[0],
        ]
        .concat()
    };
    let (vendor_sample, truncated_sample) = ([9 << 12 | 1, 4, 0], [1, 4, 0]);
    let bytes = encode_words(
        &[
            &[5, 0, 0, 1, 0, 4][..],
            &vendor_sample,
            &truncated_sample,
            &build_expanded_sample(0),
            &build_expanded_sample(512),
        ]
        .concat(),
    );
    let datagram = decode_datagram(&bytes).unwrap();
    assert_eq!(
        (
            datagram.agent_address,
            datagram.samples.len(),
            datagram.skipped_sample_count
        ),
        (None, 1, 2)
    );
    let header = datagram.samples[0].header;
    assert_eq!(
        (
            header.length,
            header.src_port,
            header.dst_port,
            header.get_tcp_flags()
        ),
        (60, 1234, 443, Some(2))
    );
    assert_eq!(
        (header.source(), datagram.samples[0].sampling_rate),
        ([192, 0, 2, 1].into(), 512)
    );
    assert_eq!(
        decode_datagram(&bytes[..34]),
        Err(SflowError::Truncated {
            offset: 32,
            byte_count: 4
        })
    );
    assert_eq!(
        decode_datagram(&encode_words(&[4])),
        Err(SflowError::UnsupportedVersion(4))
    );
}
