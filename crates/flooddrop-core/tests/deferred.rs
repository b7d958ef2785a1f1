//! The conditions that a header does not decide: their forms, their meaning and their relations.

use flooddrop_core::{DescribedPacket, Match, PacketHeader, PacketView};

fn parse_match(text: &str) -> Match {
    text.parse().unwrap()
}

fn matches_packet(conditions: &str, packet: &str) -> bool {
    let packet = DescribedPacket::try_from(parse_match(packet)).unwrap();
    parse_match(conditions).matches_packet(&PacketView::new(&packet.header, packet.get_payload()))
}

#[test]
fn payload_and_name_match_what_the_manual_says() {
    let udp = "protocol=udp dst_port=5353";
    for (conditions, packet, expected) in [
        ("payload=8:c0ffee", "payload=7:01c0ffee01", true),
        ("payload=8:c0ffee", "payload=8:c0ffef", false),
        ("payload=8:c0ffee00", "payload=8:c0ffee", false),
        ("payload=8:40/c0", "payload=8:7f", true),
        ("payload=8:40/c0", "payload=8:ff", false),
        ("payload=0:00", "", false),
        ("payload=0:00", "fragment=later payload=0:00", false),
        ("payload_prefix=0x00c0ff00", "payload=1:c0ff", true),
        ("dns_name=bank.example", "dns_name=bank.example", true),
        ("dns_name=BANK.example.", "dns_name=x.y.bank.EXAMPLE", true),
        ("dns_name=bank.example", "dns_name=mybank.example", false),
        (
            "dns_name=bank.example",
            r"dns_name=x\004bank.example",
            false,
        ),
        ("dns_name=bank.example", "dns_name=bank.example.net", false),
        ("dns_name=bank.example", "dns_name=example", false),
        ("dns_name=.", "dns_name=example", true),
        ("dns_name=.", "payload=56:00", false),
        // A response, an update and two questions.
        ("dns_name=example", "dns_name=example payload=2:81", false),
        ("dns_name=example", "dns_name=example payload=2:28", false),
        ("dns_name=example", "dns_name=example payload=5:02", false),
    ] {
        let packet = format!("{udp} {packet}");
        assert_eq!(
            matches_packet(conditions, &packet),
            expected,
            "{conditions} for {packet}"
        );
    }
    assert!(matches_packet(
        "dns_name=a",
        "protocol=tcp dst_port=53 dns_name=a"
    ));
    assert!(!matches_packet(
        "dns_name=a",
        "protocol=tcp dst_port=54 dns_name=a"
    ));
}

#[test]
fn header_alone_may_match_but_does_not_match() {
    let header = PacketHeader::try_from(&parse_match("protocol=udp")).unwrap();
    for matcher in ["payload=0:00", "dns_name=example"].map(parse_match) {
        assert!(matcher.may_match(&header) && !matcher.matches(&header));
        assert!(PacketHeader::try_from(&matcher).is_err());
    }
}

#[test]
fn every_form_round_trips() {
    let longest_name = [r"\044"; 127].join(".");
    for text in [
        "payload=56:0001020304050607",
        "src_addr=192.0.2.1-192.0.2.2 payload=0:40/c0 dns_name=007",
        r"dns_name=\060b\062\032\046\042.xn--bcher-kva._x",
        "dns_name=.",
        &format!("dns_name={longest_name}"),
    ] {
        let matcher = parse_match(text);
        assert_eq!(matcher.to_string(), text);
        let json = serde_json::to_string(&matcher).unwrap();
        assert_eq!(serde_json::from_str::<Match>(&json).unwrap(), matcher);
        let bytes = postcard::to_vec(&matcher).unwrap();
        assert_eq!(postcard::from_bytes::<Match>(&bytes).unwrap(), matcher);
    }
    assert_eq!(
        parse_match("payload=1:0xFF/0xF0"),
        parse_match("payload=1:f0/f0")
    );
}

#[test]
fn invalid_conditions_name_their_cause() {
    for (text, expected) in [
        ("payload=57:00", "offset is 57"),
        ("payload=0:000102030405060708", "9 bytes"),
        ("payload=0:", "0 bytes"),
        ("payload=0:0001/ff", "mask has 1 bytes"),
        ("payload=0:abc", "two digits"),
        ("payload=c0ffee", "OFFSET:HEX"),
        ("payload=0:00 payload=1:00", "duplicate"),
        ("dns_name=", "empty"),
        ("dns_name=*.example", "wildcard"),
        ("dns_name=bücher.example", "xn--"),
        ("dns_name=a..example", "dns_name"),
        (&format!("dns_name={}", "a".repeat(64)), "label"),
        (&format!("dns_name={}", "a.".repeat(128)), "dns_name"),
        ("dns_name=example protocol=icmp", "never apply"),
        ("payload=0:00 fragment=later", "never apply"),
    ] {
        let result = text.parse().and_then(|matcher: Match| matcher.validate());
        let message = result.expect_err(text).to_string();
        assert!(message.contains(expected), "{text}: {message}");
    }
}

#[test]
fn relations_agree_with_the_packets_that_match() {
    let conditions = [
        "any",
        "payload=0:40/c0",
        "payload=0:41",
        "payload=0:4100",
        "payload=0:80/80",
        "payload=1:00/00",
        "dns_name=.",
        "dns_name=example",
        "dns_name=bank.example",
        r"dns_name=x\004bank.example",
    ];
    let packets = [
        "",
        "payload=0:41",
        "payload=0:42",
        "payload=0:4100",
        "payload=0:4101",
        "payload=0:80",
        "payload=0:8000",
        "dns_name=net",
        "dns_name=example",
        "dns_name=bank.example",
        r"dns_name=x\004bank.example",
    ];
    let list_results = |conditions| {
        packets.map(|packet| matches_packet(conditions, &format!("protocol=udp {packet}")))
    };
    for (left, right) in conditions
        .iter()
        .flat_map(|left| conditions.map(|it| (*left, it)))
    {
        let results = || std::iter::zip(list_results(left), list_results(right));
        let relations = [Match::covers, Match::overlaps];
        let found = relations.map(|relation| relation(&parse_match(left), &parse_match(right)));
        let expected = [
            results().all(|(a, b)| a || !b),
            results().any(|(a, b)| a && b),
        ];
        // The comparison is by field, so it is exact only for conditions on one field.
        if left[..3] == right[..3] {
            assert_eq!(found, expected, "{left} and {right}");
        }
        assert!(
            found[0] <= expected[0] && found[1] >= expected[1],
            "{left} and {right}"
        );
    }
}
