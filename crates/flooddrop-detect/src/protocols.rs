//! Protocol knowledge as tables, and what they say about a single header.

use std::ops::RangeInclusive;

use flooddrop_core::protocol::{ESP, GRE, ICMP, ICMPV6, TCP, UDP};
use flooddrop_core::tcp_flags::{ACK, FIN, PSH, RST, SYN, URG};
use flooddrop_core::{Connection, Family, Field, Fragment, PacketHeader};

pub(crate) const DNS_PORT: u16 = 53;
/// HTTPS over TCP, and QUIC over UDP.
pub(crate) const HTTPS_PORT: u16 = 443;
pub(crate) const SIP_PORT: u16 = 5060;
/// Lower ports are those of services, and no client chooses one.
pub(crate) const FIRST_UNPRIVILEGED_PORT: u16 = 1024;
/// Linux's ephemeral ports begin here, and those of other stacks later.
pub(crate) const FIRST_EPHEMERAL_PORT: u16 = 32_768;
pub(crate) const MIN_TCP_HEADER_LENGTH: u16 = 20;
/// The longest TCP header that common stacks send.
pub(crate) const MAX_TCP_HEADER_LENGTH: u16 = 44;
/// UDP services whose replies hardly cross the Internet, except as reflection.
const AMPLIFIER_PORTS: [u16; 29] = [
    7, 17, 19, 69, 111, 137, 161, 177, 389, 427, 520, 623, 1434, 1900, 3283, 3389, 3702, 5093,
    5351, 5353, 10001, 10074, 11211, 30718, 32414, 33848, 37020, 37810, 47808,
];
/// UDP services with both requested and reflected replies, and the payload lengths of the former.
const ORDINARY_REPLY_LENGTHS: [(u16, RangeInclusive<u16>); 4] = [
    (53, 33..=560),
    (123, 48..=72),
    (443, 0..=u16::MAX),
    (5683, 0..=200),
];
/// UDP services whose peers send both requests and replies between these ports: SIP and `CoAP`.
const PEER_PORTS: [u16; 2] = [SIP_PORT, 5683];
/// The payload lengths of valid requests to UDP services.
const REQUEST_LENGTHS: [(u16, RangeInclusive<u16>); 3] =
    [(53, 17..=480), (123, 48..=1300), (443, 20..=1472)];
/// `IPsec` through NAT, whose keepalive is the only common UDP payload of one byte.
const NAT_TRAVERSAL_PORT: u16 = 4500;
/// A TCP header with all options, and the default maximum segment size of data.
const MAX_SYN_LENGTH: u16 = 60 + 536;
/// A TCP segment of this length is part of a transfer.
pub(crate) const MIN_FULL_LENGTH: u16 = 1200;
/// UDP services that answer anyone, so that `established` says nothing about the sender.
const SINGLE_EXCHANGE_PORTS: [u16; 6] = [53, 123, 161, 1812, 1813, 5683];
/// UDP services whose clients may all send one length: NTP, `IPsec`, iperf 2 and iperf 3.
const FIXED_LENGTH_PORTS: [u16; 4] = [123, NAT_TRAVERSAL_PORT, 5001, 5201];
/// The UDP payload lengths of seven MPEG-TS packets: bare, in RTP and in SRT.
const FIXED_MEDIA_LENGTHS: [u16; 3] = [1316, 1328, 1332];
/// UDP tunnels whose source port is a hash of the inner flow.
const ENTROPY_TUNNEL_PORTS: [u16; 6] = [4754, 4789, 6080, 6081, 6635, 8472];
const TCP_ONLY_PORTS: [u16; 10] = [21, 22, 23, 25, 80, 110, 143, 445, 993, 3306];
/// ICMP, IPIP, TCP, UDP, 6in4, GRE, ESP, AH, `ICMPv6`, L2TP and SCTP.
const ASSIGNED_PROTOCOLS: [u8; 11] = [ICMP, 4, TCP, UDP, 41, GRE, ESP, 51, ICMPV6, 115, 132];
/// The SYN windows of Linux, Windows, Apple and Android.
pub(crate) const CLIENT_SYN_WINDOWS: [u16; 10] = [
    8192, 14600, 28800, 29200, 42340, 62727, 64240, 64800, 65495, 65535,
];
/// That of Linux and Windows on Ethernet.
pub(crate) const COMMON_SYN_WINDOW: u16 = 64240;
/// The lengths of their SYNs, without the IP header.
pub(crate) const CLIENT_SYN_LENGTHS: RangeInclusive<u16> = 28..=44;
/// Those of any stack, which sends at least the maximum segment size.
pub(crate) const STACK_SYN_LENGTHS: RangeInclusive<u16> = 24..=MAX_TCP_HEADER_LENGTH;
/// The first TTL of each band. The odd bands are within 43 hops of an initial TTL.
const TTL_BAND_STARTS: [u8; 5] = [21, 65, 85, 129, 212];
/// The band of hosts whose initial TTL is 255: routers, a few devices, and packet generators.
pub(crate) const HIGHEST_TTL_BAND: u8 = 5;
/// IPv4 prefixes that no host has.
const RESERVED_PREFIXES: [(u32, u32); 3] = [(0, 8), (0x7f00_0000, 8), (0xe000_0000, 3)];
/// IPv4 prefixes that no host on the Internet has.
const PRIVATE_PREFIXES: [(u32, u32); 4] = [
    (0x0a00_0000, 8),
    (0xa9fe_0000, 16),
    (0xac10_0000, 12),
    (0xc0a8_0000, 16),
];
/// The protocol, types and code of path MTU and neighbor discovery, which are too rare to be sampled.
pub(crate) const ESSENTIAL_ICMP: [(u8, RangeInclusive<u32>, u32); 3] =
    [(ICMP, 3..=3, 4), (ICMPV6, 2..=2, 0), (ICMPV6, 133..=137, 0)];

/// A mask and a value for the first 4 bytes of a UDP payload.
type PayloadPattern = (u32, u32);

const REFLECTED_PAYLOADS: [PayloadPattern; 9] = [
    (u32::MAX, u32::from_be_bytes(*b"d1:r")), // BitTorrent DHT
    (u32::MAX, u32::from_be_bytes(*b"d2:i")),
    (u32::MAX, u32::from_be_bytes(*b"HTTP")), // SSDP
    (u32::MAX, u32::from_be_bytes(*b"<?xm")), // WS-Discovery
    (u32::MAX, u32::from_be_bytes(*b"SIP/")),
    (u32::MAX, u32::MAX),       // Steam and Quake
    (u32::MAX, 0x0003_0001),    // TFTP, first block
    (0xffff_fff8, 0x0005_0000), // TFTP, error
    (0xffff_fe03, 0x0101_0000), // STUN, binding response
];
/// An NTP server's reply (mode 4). With NTS it is as large as the request.
const NTP_SERVER_PAYLOAD: PayloadPattern = (0x3fe0_0000, 0x2400_0000);
/// The port and header of requests that begin with a constant of the client's software.
const REQUEST_HEADERS: [(u16, PayloadPattern); 2] = [
    (123, (0x3f00_0000, 0x1b00_0000)), // NTP 3, client mode
    (123, (0x3f00_0000, 0x2300_0000)), // NTP 4, client mode
];
/// RTP and RTCP.
const RTP_PAYLOAD: PayloadPattern = (0xc000_0000, 0x8000_0000);
/// The bits of a GRE header that are zero in RFC 2784, with keys (RFC 2890) and in PPTP (RFC 2637).
const GRE_ZERO_BITS: u32 = 0x4f7e_0000;
/// The second byte of RTCP (RFC 5761).
const RTCP_PACKET_TYPES: RangeInclusive<u8> = 192..=223;
/// The packets of a session that is already open.
const STREAM_PAYLOADS: [PayloadPattern; 13] = [
    (u32::MAX, 0xff00_0000),    // IPsec NAT keepalive
    (0xffff_fff0, 0x0005_0010), // NetFlow 5
    (0xffff_ff80, 0x0009_0000), // NetFlow 9
    (0xffff_f800, 0x000a_0000), // IPFIX
    (u32::MAX, 5),              // sFlow
    (0xc03f_ffff, 0x0000_6558), // Geneve
    (u32::MAX, 0x0800_0000),    // VXLAN
    (0xf8ff_0000, 0x30ff_0000), // GTP user data
    (0xff80_0000, 0x4700_0000), // MPEG-TS
    (0xf8ff_0000, 0x4800_0000), // OpenVPN data
    RTP_PAYLOAD,
    (u32::MAX, 0x0400_0000),    // WireGuard data
    (0xffff_fd00, 0x17fe_fd00), // DTLS application data
];

/// The source port and payload of the handshake that a server sends to any address.
const SERVER_HANDSHAKES: [(u16, PayloadPattern); 3] = [
    (443, (0xc0ff_ffff, 0xc000_0000)),  // QUIC
    (443, DTLS_HANDSHAKE_PAYLOAD),      // DTLS
    (1194, (0xff00_0000, 0x4000_0000)), // OpenVPN
];
const STUN_REQUEST_PAYLOAD: PayloadPattern = (0xffff_fe03, 0x0001_0000);
const DTLS_HANDSHAKE_PAYLOAD: PayloadPattern = (0xffff_fd00, 0x16fe_fd00);
/// The priorities from `<0` to `<7`.
const SYSLOG_PAYLOAD: PayloadPattern = (0xfff8_0000, 0x3c30_0000);
const OPENVPN_PORT: u16 = 1194;
const COAP_CONTENT_PAYLOAD: PayloadPattern = (0xc0ff_0000, 0x4045_0000);
const DNS_RESPONSE_PAYLOAD: PayloadPattern = (0xfa78, 0x8000);
/// The first 3 bytes of a TLS record with application data.
const TLS_DATA_PREFIX: u32 = 0x17_03_03;
/// A QUIC short header or TURN channel data, and the ports of those services.
const SHORT_HEADER_PAYLOAD: PayloadPattern = (0xc000_0000, 0x4000_0000);
const SHORT_HEADER_PORTS: [u16; 5] = [443, 853, 3478, 4433, 8443];

/// The role of a packet in its conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PacketKind {
    Syn,
    SynAck,
    Reset,
    Fin,
    Ack,
    Push,
    InvalidFlags,
    LaterFragment,
    Other,
}

impl PacketKind {
    pub(crate) fn from_header(header: &PacketHeader) -> Self {
        if header.fragment() == Fragment::Later {
            return Self::LaterFragment;
        }
        let flags = header
            .get_tcp_flags()
            .filter(|_| !header.has_unknown_tcp_flags());
        match flags.map(|flags| (flags & (FIN | SYN | RST | PSH | URG), flags & ACK != 0)) {
            None => Self::Other,
            Some((SYN, false)) => Self::Syn,
            Some((SYN, true)) => Self::SynAck,
            Some((RST, _)) => Self::Reset,
            Some((0, true)) => Self::Ack,
            Some((PSH, true)) => Self::Push,
            Some((flags, true)) if flags & !PSH == FIN => Self::Fin,
            Some(_) => Self::InvalidFlags,
        }
    }

    /// Returns whether this is a TCP segment in the middle of a connection.
    pub(crate) fn is_segment(self) -> bool {
        matches!(self, Self::Ack | Self::Push)
    }
}

/// A reason why no working client sends a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Defect {
    Flags,
    SynWithoutOptions,
    SynWindow,
    Length,
    Port,
    Protocol,
}

/// Returns the length without the fixed IP header.
pub(crate) fn get_transport_length(header: &PacketHeader) -> u16 {
    header
        .length
        .saturating_sub(if header.family() == Family::V4 {
            20
        } else {
            40
        })
}

fn get_udp_payload_length(header: &PacketHeader) -> Option<u16> {
    (header.protocol == UDP && header.has_transport())
        .then(|| get_transport_length(header).saturating_sub(8))
}

fn has_udp_payload(header: &PacketHeader, patterns: &[PayloadPattern]) -> bool {
    header.protocol == UDP
        && (header.get_value(Field::PayloadPrefix)).is_some_and(|payload| {
            patterns
                .iter()
                .any(|(mask, value)| payload & mask == *value)
        })
}

fn is_udp_to(header: &PacketHeader, ports: &[u16]) -> bool {
    header.protocol == UDP && ports.contains(&header.dst_port)
}

/// Returns whether `table` lists `port` with a range that lacks `length`.
fn is_length_unlisted(table: &[(u16, RangeInclusive<u16>)], port: u16, length: u16) -> bool {
    table
        .iter()
        .any(|(listed, lengths)| *listed == port && !lengths.contains(&length))
}

pub(crate) fn find_defect(header: &PacketHeader) -> Option<Defect> {
    let (kind, length) = (
        PacketKind::from_header(header),
        get_transport_length(header),
    );
    let is_echo = matches!(
        (header.protocol, header.src_port),
        (ICMP, 8) | (ICMPV6, 128)
    );
    let has_invalid_length = (is_echo && length > 200)
        || get_udp_payload_length(header).is_some_and(|length| {
            (length < 2 && header.dst_port != NAT_TRAVERSAL_PORT)
                || is_length_unlisted(&REQUEST_LENGTHS, header.dst_port, length)
        });
    // No client connects from a service's port. Those of NFS and rsh use reserved ports from 512.
    let min_client_port = if matches!(header.dst_port, 80 | 443) {
        FIRST_UNPRIVILEGED_PORT
    } else {
        512
    };
    let joins_two_services = header.get_tcp_flags().is_some()
        && header.src_port < min_client_port
        && header.dst_port < FIRST_UNPRIVILEGED_PORT;
    // A QUIC server's unconnected socket may have any port.
    let may_be_served = match header.connection() {
        Connection::Established => true,
        Connection::New => has_udp_payload(header, &[SHORT_HEADER_PAYLOAD]),
        Connection::Closed | Connection::Unknown => false,
    };
    let has_invalid_port = joins_two_services
        || (header.has_field(Field::SrcPort) && header.src_port.min(header.dst_port) == 0)
        || (is_udp_to(header, &TCP_ONLY_PORTS) && !may_be_served);
    let has_no_window = header.tcp_window == 0 && !header.is_unknown(Field::TcpWindow);
    let is_fragmented_tcp = header.protocol == TCP && header.fragment() != Fragment::None;
    [
        (kind == PacketKind::InvalidFlags, Defect::Flags),
        (
            kind == PacketKind::Syn && length < 24,
            Defect::SynWithoutOptions,
        ),
        (kind == PacketKind::Syn && has_no_window, Defect::SynWindow),
        (has_invalid_length, Defect::Length),
        (has_invalid_port, Defect::Port),
        (
            is_fragmented_tcp || !ASSIGNED_PROTOCOLS.contains(&header.protocol),
            Defect::Protocol,
        ),
    ]
    .into_iter()
    .find_map(|(applies, defect)| applies.then_some(defect))
}

/// Returns whether `header` is a reply of a kind that reflection produces.
pub(crate) fn is_reflected(header: &PacketHeader) -> bool {
    let Some(length) = get_udp_payload_length(header) else {
        return PacketKind::from_header(header) == PacketKind::SynAck
            || (header.has_transport()
                && matches!(
                    (header.protocol, header.src_port),
                    (ICMP, 0 | 3 | 11) | (ICMPV6, 1 | 3 | 129)
                ));
    };
    let is_from_peer = header.src_port == header.dst_port
        && PEER_PORTS.contains(&header.src_port)
        && !(length > 200 && has_udp_payload(header, &[COAP_CONTENT_PAYLOAD]));
    if is_from_peer || (header.src_port == 123 && has_udp_payload(header, &[NTP_SERVER_PAYLOAD])) {
        return false;
    }
    let is_handshake = SERVER_HANDSHAKES
        .iter()
        .any(|(port, pattern)| header.src_port == *port && has_udp_payload(header, &[*pattern]));
    if is_handshake
        || ((header.src_port, header.dst_port) == (53, 53)
            && has_udp_payload(header, &[DNS_RESPONSE_PAYLOAD]))
    {
        return true;
    }
    if header.src_port == header.dst_port && length <= 400 && !PEER_PORTS.contains(&header.src_port)
    {
        return has_udp_payload(header, &REFLECTED_PAYLOADS);
    }
    // A requested reply goes to the port of a client.
    AMPLIFIER_PORTS.contains(&header.src_port)
        || (has_ordinary_replies(header.src_port) && header.dst_port < FIRST_UNPRIVILEGED_PORT)
        || is_length_unlisted(&ORDINARY_REPLY_LENGTHS, header.src_port, length)
        || has_udp_payload(header, &REFLECTED_PAYLOADS)
}

/// Returns whether reflected packets like `header` are a flood even from one source. That does not
/// hold for an upstream resolver, an SNMP or RDP server, or a client with this ephemeral port.
pub(crate) fn is_from_amplifier(header: &PacketHeader) -> bool {
    header.protocol == UDP
        && (header.src_port == 123
            || (header.src_port < FIRST_EPHEMERAL_PORT
                && ![161, 3389].contains(&header.src_port)
                && AMPLIFIER_PORTS.contains(&header.src_port)))
}

/// Returns whether clients of the UDP service at `port` request large volumes of replies.
pub(crate) fn has_ordinary_replies(port: u16) -> bool {
    ORDINARY_REPLY_LENGTHS
        .iter()
        .any(|(listed, _)| *listed == port)
}

/// Returns whether `header` is reflected by a UDP service whose replies clients seldom request.
pub(crate) fn is_unrequested_reply(header: &PacketHeader) -> bool {
    header.protocol == UDP
        && is_reflected(header)
        && !has_ordinary_replies(header.src_port)
        && !is_in_session(header)
}

pub(crate) fn is_ordinary_reply(header: &PacketHeader) -> bool {
    header.protocol == UDP && has_ordinary_replies(header.src_port) && !is_reflected(header)
}

/// Returns whether the source port names the service, rather than the destination port.
pub(crate) fn is_reply(header: &PacketHeader) -> bool {
    is_reflected(header)
        || (header.src_port < FIRST_UNPRIVILEGED_PORT && header.src_port != header.dst_port)
}

/// Returns whether the host has nothing that could accept `header`.
pub(crate) fn is_connectionless(header: &PacketHeader) -> bool {
    match header.connection() {
        Connection::Closed => true,
        Connection::New => {
            header.protocol == TCP && PacketKind::from_header(header) != PacketKind::Syn
        }
        Connection::Established | Connection::Unknown => false,
    }
}

/// Returns whether more packets like `header` show that a service has more conversations. Floods
/// come with resets, FINs and reflected replies too.
pub(crate) fn shows_conversation(header: &PacketHeader) -> bool {
    match PacketKind::from_header(header) {
        PacketKind::Reset | PacketKind::Fin | PacketKind::InvalidFlags => false,
        _ => header.protocol != UDP || is_in_session(header) || !is_reflected(header),
    }
}

/// Returns whether `header` alone is evidence of a flood.
pub fn has_flood_evidence(header: &PacketHeader) -> bool {
    !is_in_session(header)
        && (is_connectionless(header) || is_reflected(header) || find_defect(header).is_some())
}

/// Returns whether the host has accepted the sender of `header` as a client.
pub(crate) fn is_in_session(header: &PacketHeader) -> bool {
    header.connection() == Connection::Established && !is_single_exchange(header)
}

pub(crate) fn is_single_exchange(header: &PacketHeader) -> bool {
    is_udp_to(header, &SINGLE_EXCHANGE_PORTS)
}

pub(crate) const fn has_tls_data(header: &PacketHeader) -> bool {
    header.payload_prefix >> 8 == TLS_DATA_PREFIX
}

/// Returns whether `header` looks like the data of a transfer or a media stream.
pub(crate) fn is_stream_data(header: &PacketHeader) -> bool {
    if PacketKind::from_header(header).is_segment() {
        return header.length >= MIN_FULL_LENGTH || has_tls_data(header);
    }
    let has_short_header = has_udp_payload(header, &[SHORT_HEADER_PAYLOAD])
        && [header.src_port, header.dst_port]
            .iter()
            .any(|port| SHORT_HEADER_PORTS.contains(port))
        && !is_reflected(header);
    !has_filler(header) && (has_short_header || has_udp_payload(header, &STREAM_PAYLOADS))
}

/// Returns whether the payload of `header` would begin with a sequence number or a connection ID
/// if it were stream data. One with a zero third byte may be a message type.
pub(crate) fn has_varying_prefix(header: &PacketHeader) -> bool {
    has_udp_payload(header, &[RTP_PAYLOAD, SHORT_HEADER_PAYLOAD])
        && header.payload_prefix & 0xff00 != 0
}

/// Returns whether `header` opens a session with a full datagram, as a QUIC Initial does.
pub(crate) fn is_padded_opening_packet(header: &PacketHeader) -> bool {
    header.is_opening_packet() && header.length > MIN_FULL_LENGTH
}

/// Returns whether `header` is syslog from the port of that protocol, which has no replies.
pub(crate) fn is_from_syslog(header: &PacketHeader) -> bool {
    header.src_port == 514 && has_udp_payload(header, &[SYSLOG_PAYLOAD])
}

/// Returns whether `header` is a valid request that begins with a constant of its client's software.
pub(crate) fn has_request_header(header: &PacketHeader) -> bool {
    (REQUEST_HEADERS.iter())
        .any(|(port, pattern)| header.dst_port == *port && has_udp_payload(header, &[*pattern]))
}

pub(crate) fn is_dns_query(header: &PacketHeader) -> bool {
    is_udp_to(header, &[DNS_PORT])
}

fn has_openvpn_opcode(header: &PacketHeader, opcodes: [u32; 2]) -> bool {
    is_udp_to(header, &[OPENVPN_PORT]) && opcodes.contains(&(header.payload_prefix >> 27))
}

/// Returns whether `header` may follow the server's first reply in a DTLS, IKE or `OpenVPN` handshake.
pub(crate) fn continues_handshake(header: &PacketHeader) -> bool {
    has_udp_payload(header, &[DTLS_HANDSHAKE_PAYLOAD])
        || (is_udp_to(header, &[NAT_TRAVERSAL_PORT]) && header.payload_prefix == 0)
        || has_openvpn_opcode(header, [4, 5]) // Control and acknowledgement.
}

/// Returns whether `header` begins an IKE message that exceeds the MTU, as one with certificates does.
/// RFC 3948 makes its payload begin with four zero bytes.
pub(crate) fn is_fragmented_ike(header: &PacketHeader) -> bool {
    header.fragment() == Fragment::First
        && is_udp_to(header, &[NAT_TRAVERSAL_PORT])
        && header.payload_prefix == 0
}

/// Returns whether `header` is any message of such a handshake, or the STUN request before it.
pub(crate) fn is_udp_handshake(header: &PacketHeader) -> bool {
    continues_handshake(header)
        || has_udp_payload(header, &[STUN_REQUEST_PAYLOAD])
        || has_openvpn_opcode(header, [7, 10]) // A client's reset, versions 2 and 3.
}

/// Returns whether the payload begins with an `IPsec` security parameter index, which is random.
pub(crate) fn has_security_index(header: &PacketHeader) -> bool {
    header.protocol == ESP || is_udp_to(header, &[NAT_TRAVERSAL_PORT])
}

/// Returns whether `header` is tunneled data from an `IPsec` gateway. Only IKE, whose marker is zero, answers anyone.
pub(crate) fn is_gateway_data(header: &PacketHeader) -> bool {
    (header.protocol, header.src_port) == (UDP, NAT_TRAVERSAL_PORT) && header.payload_prefix != 0
}

pub(crate) fn has_invalid_gre_header(header: &PacketHeader) -> bool {
    header.protocol == GRE
        && !header.is_unknown(Field::PayloadPrefix)
        && (header.get_value(Field::PayloadPrefix))
            .is_some_and(|payload| payload & GRE_ZERO_BITS != 0)
}

/// Returns the sequence number of `header` if it has the form of RTP. RTCP has a length there.
pub(crate) fn get_rtp_sequence_number(header: &PacketHeader) -> Option<u16> {
    let [_, packet_type, high, low] = header.payload_prefix.to_be_bytes();
    (has_udp_payload(header, &[RTP_PAYLOAD]) && !RTCP_PACKET_TYPES.contains(&packet_type))
        .then_some(u16::from_be_bytes([high, low]))
}

/// Returns whether the payload begins with one repeated byte, as only IKE's does.
pub(crate) fn has_filler(header: &PacketHeader) -> bool {
    header.payload_prefix == header.payload_prefix.rotate_left(8)
        && header.dst_port != NAT_TRAVERSAL_PORT
        && header.has_field(Field::PayloadPrefix)
        && !header.is_unknown(Field::PayloadPrefix)
}

pub(crate) fn has_fixed_length_port(header: &PacketHeader) -> bool {
    is_udp_to(header, &FIXED_LENGTH_PORTS)
}

pub(crate) fn has_fixed_length(header: &PacketHeader) -> bool {
    (header.src_port == 123 && !is_reflected(header))
        || get_udp_payload_length(header)
            .is_some_and(|length| FIXED_MEDIA_LENGTHS.contains(&length))
}

pub(crate) fn has_hashed_source_port(header: &PacketHeader) -> bool {
    is_udp_to(header, &ENTROPY_TUNNEL_PORTS)
}

pub(crate) fn is_long_syn(header: &PacketHeader) -> bool {
    PacketKind::from_header(header) == PacketKind::Syn
        && get_transport_length(header) > MAX_SYN_LENGTH
}

/// Returns whether a common operating system could have sent the SYN `header`.
pub(crate) fn is_client_syn(header: &PacketHeader) -> bool {
    CLIENT_SYN_LENGTHS.contains(&get_transport_length(header))
        && CLIENT_SYN_WINDOWS.contains(&header.tcp_window)
        && matches!(get_ttl_band(header), 1 | 3)
}

/// Returns whether `header` has both the initial TTL and an ephemeral port of Windows.
pub(crate) fn has_windows_stack(header: &PacketHeader) -> bool {
    get_ttl_band(header) == 3 && header.src_port >= 49_152
}

pub(crate) fn get_ttl_band(header: &PacketHeader) -> u8 {
    TTL_BAND_STARTS
        .iter()
        .map(|start| u8::from(header.ttl >= *start))
        .sum()
}

fn has_ipv4_source_in(header: &PacketHeader, prefixes: &[(u32, u32)]) -> bool {
    let address = (header.src_addr >> 96) as u32;
    header.family() == Family::V4
        && prefixes
            .iter()
            .any(|(bits, length)| (address ^ bits).leading_zeros() >= *length)
}

pub(crate) fn has_reserved_source(header: &PacketHeader) -> bool {
    header.src_addr == header.dst_addr || has_ipv4_source_in(header, &RESERVED_PREFIXES)
}

pub(crate) fn has_unroutable_source(header: &PacketHeader) -> bool {
    has_reserved_source(header)
        || has_ipv4_source_in(header, &PRIVATE_PREFIXES)
        || (header.family() == Family::V6 && header.src_addr >> 125 != 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::draw_headers;

    #[test]
    fn reflection_needs_more_than_a_port() {
        for (fields, expected) in [
            (
                "src_port = 123; length = 468; payload_prefix = 0xd700032a",
                true,
            ),
            ("src_port = 123; length = 76", false),
            (
                "src_port = 123; length = 956; payload_prefix = 0x24020000",
                false,
            ),
            ("src_port = 5683; dst_port = 5683; length = 600", false),
            ("src_port = 53; dst_port = 53; length = 1400", true),
            ("src_port = 40000; payload_prefix = 0x48545450", true),
            ("src_port = 27015; payload_prefix = 0xffffffff", true),
            ("src_port = 3478; payload_prefix = 0x01010044", true),
            ("src_port = 3478; payload_prefix = 0x40000400", false),
            (
                "src_port = 5060; dst_port = 5060; payload_prefix = 0x5349502f",
                false,
            ),
        ] {
            let header = draw_headers(1, &format!("protocol = 'udp'; {fields}"))[0];
            assert_eq!(is_reflected(&header), expected, "{fields}");
        }
    }

    #[test]
    fn defects_are_named() {
        for (fields, expected) in [
            (
                "tcp_flags = 'S'; length = 40",
                Some(Defect::SynWithoutOptions),
            ),
            ("tcp_flags = 'SEC'; length = 60; tcp_window = 64240", None),
            ("tcp_flags = 'FPU'", Some(Defect::Flags)),
            ("tcp_flags = 'FPA'", None),
            ("dst_port = 0", Some(Defect::Port)),
        ] {
            let header = draw_headers(1, &format!("protocol = 'tcp'; {fields}"))[0];
            assert_eq!(find_defect(&header), expected, "{fields}");
        }
    }
}
