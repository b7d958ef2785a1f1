//! IPFIX messages, built by hand from RFC 7011.

use std::net::SocketAddr;
use std::num::NonZeroU32;

use flooddrop_core::frame::{build_ethernet, build_ip};
use flooddrop_core::{MonotonicTime, PacketHeader};
use flooddrop_ingest::exporter::{Collector, Datagram, DatagramDecoder};
use flooddrop_ingest::ipfix::{IpfixDecoder, IpfixError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::draw_varied_headers;
use crate::mutation::fuzz_parser;

const PACKET_DELTA_COUNT: u16 = 2;
const INGRESS_INTERFACE: u16 = 10;
const EGRESS_INTERFACE: u16 = 14;
const SAMPLING_INTERVAL: u16 = 34;
const FLOW_DIRECTION: u16 = 61;
const SELECTOR_ID: u16 = 302;
const SAMPLING_PACKET_INTERVAL: u16 = 305;
const SAMPLING_PACKET_SPACE: u16 = 306;
const SAMPLING_SIZE: u16 = 309;
const SAMPLING_POPULATION: u16 = 310;
const IP_HEADER_PACKET_SECTION: u16 = 313;
const DATA_LINK_FRAME_SECTION: u16 = 315;
const SECTION_OFFSET: u16 = 409;
const SECTION_EXPORTED_OCTETS: u16 = 410;
const VARIABLE_LENGTH: u16 = u16::MAX;
const TEMPLATE_ID: u16 = 256;

/// An element and its value of four bytes.
type Number = (u16, u32);

fn encode_words(words: impl IntoIterator<Item = u16>) -> Vec<u8> {
    words.into_iter().flat_map(u16::to_be_bytes).collect()
}

fn encode_set(id: u16, body: &[u8]) -> Vec<u8> {
    [
        &encode_words([id, u16::try_from(4 + body.len()).unwrap()]),
        body,
    ]
    .concat()
}

fn encode_message(domain_id: u32, sequence_number: u32, sets: &[Vec<u8>]) -> Vec<u8> {
    let body = [0, sequence_number, domain_id]
        .map(u32::to_be_bytes)
        .concat();
    // The version and the length have the layout of a set's header.
    encode_set(10, &[body, sets.concat()].concat())
}

/// Returns the template and the data of records that have `numbers`, and then one of `sections`.
fn encode_records(numbers: &[Number], element: u16, sections: &[Vec<u8>]) -> [Vec<u8>; 2] {
    let mut template = vec![TEMPLATE_ID, u16::try_from(numbers.len() + 1).unwrap()];
    template.extend(numbers.iter().flat_map(|&(element, _)| [element, 4]));
    template.extend([element, VARIABLE_LENGTH]);
    let mut data = Vec::new();
    for section in sections {
        data.extend(numbers.iter().flat_map(|(_, value)| value.to_be_bytes()));
        data.push(section.len().try_into().unwrap());
        data.extend(section);
    }
    [
        encode_set(2, &encode_words(template)),
        encode_set(TEMPLATE_ID, &data),
    ]
}

/// Returns an options template and its record, whose scope is the first of `numbers`.
fn encode_options(numbers: &[Number]) -> [Vec<u8>; 2] {
    let mut template = vec![TEMPLATE_ID + 1, numbers.len().try_into().unwrap(), 1];
    template.extend(numbers.iter().flat_map(|&(element, _)| [element, 4]));
    let data: Vec<_> = numbers
        .iter()
        .flat_map(|(_, value)| value.to_be_bytes())
        .collect();
    [
        encode_set(3, &encode_words(template)),
        encode_set(TEMPLATE_ID + 1, &data),
    ]
}

fn build_section(
    build: fn(&PacketHeader, &mut Vec<u8>) -> usize,
    header: &PacketHeader,
) -> Vec<u8> {
    let mut frame = Vec::new();
    build(header, &mut frame);
    frame.truncate(128);
    frame
}

fn encode_samples(numbers: &[Number], sample_count: usize) -> [Vec<u8>; 2] {
    let mut header = PacketHeader::new("198.18.0.1".parse().unwrap(), 17);
    header.length = 100;
    encode_records(
        numbers,
        DATA_LINK_FRAME_SECTION,
        &vec![build_section(build_ethernet, &header); sample_count],
    )
}

fn build_sender(port: u16) -> SocketAddr {
    ([192, 0, 2, 1], port).into()
}

fn decode_sets(decoder: &mut IpfixDecoder, sets: &[Vec<u8>]) -> Datagram {
    decoder
        .decode_datagram(build_sender(1), &encode_message(0, 0, sets))
        .unwrap()
}

#[test]
fn sections_give_the_headers_of_their_packets() {
    let headers = draw_varied_headers(100);
    for (element, build) in [
        (
            DATA_LINK_FRAME_SECTION,
            build_ethernet as fn(&_, &mut _) -> _,
        ),
        (IP_HEADER_PACKET_SECTION, build_ip),
    ] {
        let sections: Vec<_> = headers
            .iter()
            .map(|header| build_section(build, header))
            .collect();
        let datagram = decode_sets(
            &mut IpfixDecoder::new(None),
            &encode_records(&[], element, &sections),
        );
        let expected = flooddrop_ingest::sflow::decode_datagram;
        for (sample, header) in datagram.samples.iter().zip(&headers) {
            assert_eq!(
                sample.header,
                expected(&crate::encode_sflow(&[*header])).unwrap().samples[0].header
            );
        }
        assert_eq!(datagram.samples.len(), headers.len());
    }
}

#[test]
fn sections_are_copied_only_on_request_and_without_padding() {
    let mut header = PacketHeader::new("198.18.0.1".parse().unwrap(), 17);
    let frames = [40, 1500].map(|length| {
        header.length = length;
        let mut frame = build_section(build_ethernet, &header);
        frame.resize(128, 0xee);
        frame
    });
    let sets = encode_records(&[], DATA_LINK_FRAME_SECTION, &frames);
    let mut decoder = IpfixDecoder::new(None);
    assert_eq!(decode_sets(&mut decoder, &sets).sections, []);
    decoder.set_copies_sections(true);
    let sections = decode_sets(&mut decoder, &sets).sections.into_iter();
    let sections = sections.flatten().map(|it| (it.bytes, it.frame_length));
    let expected = [(frames[0][..54].to_vec(), 54), (frames[1].clone(), 1514)];
    assert_eq!(sections.collect::<Vec<_>>(), expected);
}

#[test]
fn padding_offsets_and_flow_records_are_not_read_as_packets() {
    let decode_record =
        |numbers| decode_sets(&mut IpfixDecoder::new(None), &encode_samples(numbers, 1));
    let is_port_unknown = |numbers| {
        decode_record(numbers).samples[0]
            .header
            .is_unknown(flooddrop_core::Field::DstPort)
    };
    assert!(is_port_unknown(&[(SECTION_EXPORTED_OCTETS, 34)]));
    assert!(!is_port_unknown(&[
        (SECTION_EXPORTED_OCTETS, 9999),
        (PACKET_DELTA_COUNT, 1)
    ]));
    assert_eq!(
        decode_record(&[(SECTION_OFFSET, 14)]).skipped_sample_count,
        1
    );

    let mut decoder = IpfixDecoder::new(None);
    let interface_name = 82;
    let netflow = [encode_words([5, 2]), vec![0; 20 + 2 * 48]].concat();
    for datagram in [
        decode_sets(&mut decoder, &encode_samples(&[(PACKET_DELTA_COUNT, 2)], 2)),
        decode_sets(
            &mut decoder,
            &encode_records(
                &[(PACKET_DELTA_COUNT, 1)],
                interface_name,
                &[b"a".into(), b"b".into()],
            ),
        ),
        decoder.decode_datagram(build_sender(1), &netflow).unwrap(),
    ] {
        assert_eq!((datagram.flow_record_count, datagram.samples.len()), (2, 0));
    }
}

#[test]
fn the_rate_comes_from_the_record_its_selector_or_the_configuration() {
    let get_rate = |decoder: &mut IpfixDecoder, numbers: &[Number]| {
        let datagram = decode_sets(decoder, &encode_samples(numbers, 1));
        (datagram.unscaled_sample_count == 0).then_some(datagram.samples[0].sampling_rate)
    };
    assert_eq!(get_rate(&mut IpfixDecoder::new(None), &[]), None);
    let decoder = &mut IpfixDecoder::new(NonZeroU32::new(77));
    assert_eq!(get_rate(decoder, &[(SAMPLING_INTERVAL, 0)]), Some(77));
    decode_sets(
        decoder,
        &encode_options(&[
            (SELECTOR_ID, 1),
            (SAMPLING_PACKET_INTERVAL, 2),
            (SAMPLING_PACKET_SPACE, 1998),
        ]),
    );
    assert_eq!(get_rate(decoder, &[]), Some(1000));
    decode_sets(
        decoder,
        &encode_options(&[
            (SELECTOR_ID, 2),
            (SAMPLING_PACKET_INTERVAL, 1),
            (SAMPLING_SIZE, 1),
            (SAMPLING_POPULATION, 256),
        ]),
    );
    assert_eq!(get_rate(decoder, &[(SELECTOR_ID, 1)]), Some(1000));
    assert_eq!(get_rate(decoder, &[(SELECTOR_ID, 2)]), Some(256));
    assert_eq!(get_rate(decoder, &[(SELECTOR_ID, 3)]), Some(77));
    assert_eq!(
        get_rate(decoder, &[(SELECTOR_ID, 2), (SAMPLING_INTERVAL, 9)]),
        Some(9)
    );
}

#[test]
fn templates_belong_to_one_sender_and_domain_and_only_silent_streams_lose_them() {
    let mut decoder = IpfixDecoder::new(None);
    let [template, data] = encode_samples(&[], 1);
    let mut count_samples = |port, domain_id, set: &Vec<u8>| {
        let message = encode_message(domain_id, 0, std::slice::from_ref(set));
        let datagram = decoder
            .decode_datagram(build_sender(port), &message)
            .unwrap();
        assert_eq!(
            datagram.unreadable_set_count + datagram.samples.len(),
            usize::from(*set == data)
        );
        datagram.samples.len()
    };
    count_samples(1, 7, &template);
    assert_eq!(
        [(1, 7), (1, 8), (2, 7)].map(|(port, domain_id)| count_samples(port, domain_id, &data)),
        [1, 0, 0]
    );
    for port in 3..1000 {
        count_samples(port, 7, &template);
        assert_eq!(count_samples(1, 7, &data), 1);
    }
    assert_eq!([3, 999].map(|port| count_samples(port, 7, &data)), [0, 1]);
}

#[test]
fn invalid_datagrams_are_refused() {
    let message = encode_message(0, 0, &encode_samples(&[], 1));
    let decode_bytes = |bytes| IpfixDecoder::new(None).decode_datagram(build_sender(1), bytes);
    assert_eq!(decode_bytes(&message[..15]), Err(IpfixError::Truncated(15)));
    assert_eq!(
        decode_bytes(&[0; 28]),
        Err(IpfixError::UnsupportedVersion(0))
    );
    assert!(matches!(
        decode_bytes(&message[..40]),
        Err(IpfixError::Malformed(_))
    ));
}

/// Returns the packets that the collector estimates, as a fraction of those that were sampled.
fn estimate_fraction(loss_probability: f64, get_sequence_number: fn([u32; 3]) -> u32) -> f64 {
    let (mut decoder, mut collector) = (
        IpfixDecoder::new(NonZeroU32::new(1000)),
        Collector::default(),
    );
    let (mut rng, mut total_count) = (StdRng::seed_from_u64(1), 0);
    for index in 0..5000 {
        let record_count = rng.random_range(1..=10);
        let sequence_number = get_sequence_number([total_count, record_count, index]);
        total_count += record_count;
        if !rng.random_bool(loss_probability) {
            let message = encode_message(
                0,
                sequence_number,
                &encode_samples(&[], record_count as usize),
            );
            let datagram = decoder.decode_datagram(build_sender(1), &message).unwrap();
            collector.add_datagram(MonotonicTime::ZERO, build_sender(1), &datagram, &[], |_| {
                false
            });
        }
    }
    let samples = collector.release_samples(MonotonicTime::from_millis(2000));
    samples
        .iter()
        .map(|sample| f64::from(sample.sampling_rate))
        .sum::<f64>()
        / f64::from(1000 * total_count)
}

#[test]
fn lost_messages_raise_the_rate_and_other_numberings_do_not() {
    for (name, fraction) in [
        ("no loss", estimate_fraction(0.0, |[previous, ..]| previous)),
        (
            "50% loss",
            estimate_fraction(0.5, |[previous, ..]| previous.wrapping_sub(9000)),
        ),
        (
            "inclusive",
            estimate_fraction(0.0, |[previous, own, _]| previous + own),
        ),
        ("by message", estimate_fraction(0.0, |[.., index]| index)),
        ("constant", estimate_fraction(0.0, |_| 0)),
    ] {
        assert!((0.95..1.05).contains(&fraction), "{name}: {fraction}");
    }
}

#[test]
fn an_egress_sample_is_left_out_if_its_input_interface_samples() {
    let (mut decoder, mut collector) = (IpfixDecoder::new(None), Collector::default());
    let egress_counts = [(0, 3), (1, 3), (1, 4)].map(|(direction, input)| {
        let sets = encode_samples(
            &[(FLOW_DIRECTION, direction), (INGRESS_INTERFACE, input)],
            1,
        );
        let datagram = decode_sets(&mut decoder, &sets);
        collector
            .add_datagram(MonotonicTime::ZERO, build_sender(1), &datagram, &[], |_| {
                false
            })
            .egress_count
    });
    assert_eq!(egress_counts, [0, 1, 0]);
}

#[test]
fn mutated_messages_decode_safely() {
    let messages = draw_varied_headers(10).into_iter().map(|header| {
        let options = encode_options(&[
            (SELECTOR_ID, 1),
            (SAMPLING_PACKET_INTERVAL, 1),
            (SAMPLING_PACKET_SPACE, 9),
        ]);
        let sections = [build_section(build_ethernet, &header)];
        let records = encode_records(
            &[(SELECTOR_ID, 1), (SECTION_EXPORTED_OCTETS, 90)],
            DATA_LINK_FRAME_SECTION,
            &sections,
        );
        encode_message(0, 0, &[options, records].concat())
    });
    // One decoder, so that a mutated template also meets later messages.
    let decoder = std::cell::RefCell::new(IpfixDecoder::new(None));
    fuzz_parser(&messages.collect::<Vec<_>>(), 100_000, |bytes| {
        let datagram = decoder.borrow_mut().decode_datagram(build_sender(1), bytes);
        datagram
            .iter()
            .flat_map(|datagram| &datagram.samples)
            .map(|sample| sample.header)
            .collect()
    });
}

#[test]
fn a_restored_decoder_has_the_latest_templates_and_rates() {
    let mut decoder = IpfixDecoder::new(None);
    let [template, data] = encode_samples(&[(SELECTOR_ID, 1)], 1);
    let options = encode_options(&[(SELECTOR_ID, 1), (SAMPLING_INTERVAL, 500)]);
    let sets = [&options[..], &[template]].concat();
    decode_sets(&mut decoder, &sets);
    decode_sets(&mut decoder, &encode_samples(&[], 1));
    decode_sets(&mut decoder, &sets);
    // A stream without a template is stored too.
    decoder
        .decode_datagram(
            build_sender(0),
            &encode_message(0, 0, std::slice::from_ref(&data)),
        )
        .unwrap();
    let bytes = decoder.encode_new_templates().unwrap();
    decode_sets(&mut decoder, &sets);
    assert_eq!(decoder.encode_new_templates(), None);

    let mut restored = IpfixDecoder::new(None);
    assert!(
        restored
            .restore_templates(&bytes[..bytes.len() - 1])
            .is_err()
    );
    restored.restore_templates(&bytes).unwrap();
    let samples = decode_sets(&mut restored, std::slice::from_ref(&data)).samples;
    assert_eq!(samples, decode_sets(&mut decoder, &[data]).samples);
    assert_eq!(samples[0].sampling_rate, 500);
}

#[test]
fn each_interface_has_its_own_rate() {
    let decoder = &mut IpfixDecoder::new(None);
    for (interface, rate) in [(5, 1000), (6, 16_000)] {
        let options = [(INGRESS_INTERFACE, interface), (SAMPLING_INTERVAL, rate)];
        decode_sets(decoder, &encode_options(&options));
    }
    let options = [(EGRESS_INTERFACE, 8), (SAMPLING_INTERVAL, 64)];
    decode_sets(decoder, &encode_options(&options));
    for (numbers, expected) in [
        (&[(INGRESS_INTERFACE, 5), (EGRESS_INTERFACE, 8)][..], 1000),
        (&[(INGRESS_INTERFACE, 6)], 16_000),
        (
            &[
                (INGRESS_INTERFACE, 5),
                (EGRESS_INTERFACE, 8),
                (FLOW_DIRECTION, 1),
            ],
            64,
        ),
        // An unknown rate must not invent a flood.
        (&[(INGRESS_INTERFACE, 7)], 1),
    ] {
        let datagram = decode_sets(decoder, &encode_samples(numbers, 1));
        assert_eq!(datagram.samples[0].sampling_rate, expected, "{numbers:?}");
    }
}

#[test]
fn a_restored_decoder_has_the_latest_templates_of_overlapping_sets() {
    let [template, data] = encode_samples(&[(SAMPLING_INTERVAL, 500)], 1);
    let [redefinition, _] = encode_samples(&[], 1);
    let other = encode_words([TEMPLATE_ID + 1, 1, PACKET_DELTA_COUNT, 4]);
    let both = encode_set(2, &[&other, &template[4..]].concat());
    for sets in [
        vec![both.clone(), encode_set(2, &other)],
        vec![both.clone(), redefinition, both],
    ] {
        let [mut decoder, mut restored] = [None; 2].map(IpfixDecoder::new);
        decode_sets(&mut decoder, &sets);
        let bytes = decoder.encode_new_templates().unwrap();
        restored.restore_templates(&bytes).unwrap();
        let samples = decode_sets(&mut restored, std::slice::from_ref(&data)).samples;
        let rates: Vec<_> = samples.iter().map(|it| it.sampling_rate).collect();
        assert_eq!(rates, [500]);
    }
}
