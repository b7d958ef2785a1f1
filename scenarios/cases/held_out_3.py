"""The third set of families that was withheld from tuning."""

from dataclasses import replace

from model import (
    ByIpVersion,
    Destination,
    Family,
    Flood,
    Onset,
    Packets,
    Sources,
    Surge,
    Traffic,
    Value,
    Variants,
)
from profiles import (
    BOTS,
    CLIENTS,
    DNS,
    DNS_HOST,
    EVERY_ONSET,
    FAST_ONSET,
    GRE,
    HTTPS,
    ICMP,
    MEDIA,
    MEDIA_HOST,
    MINOR_WEB_HOST,
    NEW_CLIENTS,
    ORIGIN_RESPONSES,
    ORIGINS,
    PATH_MTU,
    PEERS,
    PROXY,
    QUIC,
    QUIC_INITIAL,
    REFLECTORS,
    RTP_AUDIO,
    RTP_VIDEO,
    SCALED_WINDOWS,
    SERVICE_HOST,
    SOCKET_BOTS,
    SPOOFED,
    SUBSCRIBERS,
    SYN_WINDOWS,
    TLS_HELLO,
    TLS_RECORD,
    TUNNEL_HOST,
    UNUSED_HOST,
    WEB,
    WEB_HOST,
    WEB_PREFIX,
    WEBRTC,
    WIREGUARD,
    encode_prefix,
    make_counter,
    make_id_prefixes,
    make_pool,
    make_range,
    make_tcp_session,
    make_udp_session,
)


def make_quic_prefixes(first_bytes: range, next_bytes: int) -> list[int]:
    return [first_byte << 24 | next_bytes for first_byte in first_bytes]


def make_empty_segments(
    flags: str, length: Value, connection: str, weight: float = 1, **fields: Value
) -> Packets:
    """Return TCP segments with a zero payload prefix, by default to port 443."""
    defaults: dict[str, Value] = {
        "dst_port": 443,
        "tcp_window": SCALED_WINDOWS,
        "payload_prefix": 0,
    }
    return Packets(
        "tcp", length, connection, weight, ["length"], tcp_flags=flags, **defaults | fields
    )


def make_reflection(src_port: int, length: Value, payload_prefix: Value) -> Packets:
    return Packets("udp", length, "closed", src_port=src_port, payload_prefix=payload_prefix)


def copy_with_weight(packets: Packets, weight: float) -> Packets:
    fields = dict(packets.fields)
    protocol, length, connection = (fields.pop(key) for key in ("protocol", "length", "connection"))
    return Packets(protocol, length, connection, weight, packets.per_source, **fields)


BURST: dict[str, Value] = {"burst": {"factor": 2.5, "duration_s": 0.1, "probability": 0.1}}
DRIFT: dict[str, Value] = {"drift": {"amplitude": 0.25, "period_s": Variants(9, 40, 15, 25)}}

ACCESS_GATEWAYS = Sources(
    Variants(300, 1200), zipf=0.4, src_port=make_pool("32768-60999", 16), per_source=["ttl"]
)
CACHE_SERVERS = Sources(
    Variants(48, 200, 24, 96),
    prefixes=[ByIpVersion("35.190.64.0/21", "2600:1901:8::/48")],
    ttl="58-60",
    src_port=11211,
)
ENCODERS = Sources(Variants(600, 1500, 400, 900))
NAT_GATEWAYS = Sources(
    Variants(4, 16, 2, 32),
    prefixes=[ByIpVersion("44.210.64.0/22", "2600:1f18:40::/48")],
    ttl="52-54",
    src_port="1024-65535",
    per_source=["ttl"],
)
RANDOM_PORT_CLIENTS = replace(CLIENTS, zipf=0.5, per_source=["ttl"])

COAP_REPORTS = [
    Packets(
        "udp",
        "70-160",
        "new",
        src_port=5683,
        dst_port=5683,
        payload_prefix=make_range(0x44020000, 0x4402FFFF),
    )
]
# The payload prefix of SCTP is its source and destination port.
DIAMETER = [
    Packets(
        132,
        length,
        "unknown",
        weight,
        ["payload_prefix"],
        payload_prefix=[port << 16 | 3868 for port in (3868, *range(32771, 60999, 997))],
    )
    for length, weight in list[tuple[Value, float]]([(48, 1), (list(range(280, 720, 4)), 2)])
]
DNS_ANSWERS = [Packets("udp", ["80-300", "80-1260"], "established", src_port=53)]
DTLS_VPN = [
    *make_udp_session(
        443,
        ([105, 117, 117, "118-1400", 1455], "established", 900, 0x17FEFD00),
        ("180-330", "new", 6, [0x16FEFF00, 0x16FEFD00]),
        (103, "established", 3, 0x14FEFD00),
    ),
    *HTTPS,
]
GTP_USER_PLANE = [
    Packets(
        "udp",
        36 + inner_length,
        "established",
        weight,
        src_port=2152,
        dst_port=2152,
        payload_prefix=0x30FF0000 | inner_length,
    )
    for inner_length, weight in [
        (40, 10),
        (52, 40),
        (63, 18),
        (135, 9),
        (569, 4),
        (1278, 6),
        (1400, 13),
    ]
]
IPV6_HEADER = make_range(0x60000000, 0x600FFFFF)
IPV6_IN_IPV4 = [Packets(41, [80, 92, 92, "93-1299", 1300, 1500], payload_prefix=IPV6_HEADER)]
MEMCACHED_REPLIES = [
    Packets(
        "udp",
        length,
        "established",
        weight,
        dst_port=make_pool("32768-60999", 64),
        payload_prefix=make_id_prefixes(sequence_number),
    )
    for sequence_number, (length, weight) in enumerate(
        list[tuple[Value, float]]([([41, "70-900", "70-900", 1428], 4), ("42-1428", 1)])
    )
]
MPEG_TS_OVER_RTP = [
    Packets(
        "udp",
        length,
        "new",
        weight,
        ["payload_prefix"],
        dst_port=dst_port,
        payload_prefix=make_counter(make_range(header, header | 0xFFFF), 300 * weight),
    )
    # Seven transport stream packets, and SMPTE 2022-1 column FEC.
    for length, weight, dst_port, header in [
        (1356, 10, 5000, 0x80210000),
        (1372, 1, 5002, 0x80600000),
    ]
]
NTP_REQUESTS = make_udp_session(123, (76, "new", 1, [0x1B000000, 0x23000000, 0xE30006EC]))
NTS = [
    # A request has a cookie of 100 bytes, and a placeholder for each lost reply.
    *make_udp_session(123, ([*[256] * 18, 360, 464], "new", 60, 0x23000620)),
    *make_tcp_session(
        4460,
        ack_weight=4,
        data_weight=3,
        bulk_weight=0,
        handshake_weight=1,
        data_length="76-450",
        payload_prefix=[TLS_HELLO, TLS_RECORD, TLS_RECORD],
    ),
]
RADIUS = [
    Packets(
        "udp",
        28 + length,
        ["established", "new"],
        weight,
        dst_port=dst_port,
        payload_prefix=[code << 24 | identifier << 16 | length for identifier in range(256)],
    )
    for dst_port, code, length, weight in [
        (1812, 1, 187, 3),
        (1812, 1, 214, 2),
        (1813, 4, 296, 3),
        (1813, 4, 412, 4),
    ]
]
RAKNET = make_udp_session(
    19132,
    (["60-180", "60-180", "181-1400"], "established", 60, make_range(0x84000000, 0x84FFFFFF)),
    (35, "established", 25, 0xC0000101),
    (38, "established", 12, 0xC0000100),
    (61, "new", 2, 0x01000000),
    ([1492, 1200, 576], "new", 1, 0x0500FFFF),
)
RECURSIVE_QUERY = make_id_prefixes(0x0100)
RELAYED_MEDIA = [
    Packets(
        "udp",
        length,
        "established",
        weight,
        ["dst_port"],
        dst_port="49152-65535",
        payload_prefix=payload,
    )
    for length, weight, payload in [
        ("850-1250", 5, RTP_VIDEO),
        ("221-849", 2, RTP_VIDEO),
        ("90-220", 3, RTP_AUDIO),
    ]
]
SIP_RESPONSE = encode_prefix("SIP/2.0")
STUN_REQUESTS = make_udp_session(3478, (48, "new", 8, 0x00010000), (56, "new", 2, 0x00010008))

DTLS_BACKGROUND = Traffic(
    DTLS_VPN, SUBSCRIBERS, Destination("tunnel", offset=5), multiple=(0.2, 1.5), options=DRIFT
)
GTP_BACKGROUND = Traffic(
    GTP_USER_PLANE, PEERS, Destination("tunnel", offset=9), multiple=(0.05, 0.2), options=BURST
)
MPEG_TS_BACKGROUND = Traffic(
    MPEG_TS_OVER_RTP, Sources(60), Destination("media", offset=20), multiple=(0.05, 0.2)
)

FAMILIES = [
    Family(
        "stub-resolver-retries",
        "A popular service's names stop resolving, and a public resolver's clients retry them.",
        Traffic(
            make_udp_session(53, (["56-75", "56-110"], "new", 1, RECURSIVE_QUERY)),
            RANDOM_PORT_CLIENTS,
            SERVICE_HOST,
            multiple=(0.3, 0.7),
        ),
        Surge(
            make_udp_session(
                53, ([58, 60, 61, 62, 64, 68, "56-75", "56-110"], "new", 1, RECURSIVE_QUERY)
            ),
            RANDOM_PORT_CLIENTS,
            SERVICE_HOST,
            multiple=(2, 8),
        ),
    ),
    Family(
        "nts-rollout",
        "A distribution enables NTS, so known clients exchange keys and send longer NTP requests.",
        Traffic(NTP_REQUESTS, RANDOM_PORT_CLIENTS, SERVICE_HOST),
        Traffic(NTS, RANDOM_PORT_CLIENTS, SERVICE_HOST, multiple=(0.02, 0.06)),
        Surge(NTS, RANDOM_PORT_CLIENTS, SERVICE_HOST, multiple=(2, 4)),
    ),
    Family(
        "gtp-failover",
        "A mobile gateway takes over the GTP-U tunnels of a failed one, from more peers.",
        Traffic(GTP_USER_PLANE, PEERS, SERVICE_HOST, options=DRIFT),
        Surge(
            GTP_USER_PLANE,
            replace(PEERS, count=Variants(80, 800, 32, 240)),
            SERVICE_HOST,
            multiple=(2, 6),
            onset=Onset.STEP,
        ),
        MPEG_TS_BACKGROUND,
    ),
    Family(
        "radius-reauthentication",
        "Known access gateways authenticate all their subscribers again after an outage.",
        Traffic(RADIUS, ACCESS_GATEWAYS, SERVICE_HOST),
        Surge(
            RADIUS,
            ACCESS_GATEWAYS,
            SERVICE_HOST,
            multiple=(2, 4),
            onset=Variants(Onset.STEP, Onset.PULSE),
        ),
    ),
    Family(
        "stun-binding-requests",
        "A live stream enables peer-to-peer delivery, and its viewers query a known STUN server.",
        Traffic(STUN_REQUESTS, RANDOM_PORT_CLIENTS, SERVICE_HOST),
        Surge(
            STUN_REQUESTS, replace(NEW_CLIENTS, per_source=["ttl"]), SERVICE_HOST, multiple=(2, 5)
        ),
        DTLS_BACKGROUND,
    ),
    Family(
        "dtls-vpn-launch",
        "Clients of a new VPN gateway log in over TLS, then tunnel over DTLS on UDP port 443.",
        Surge(DTLS_VPN, SUBSCRIBERS, UNUSED_HOST, multiple=(2, 7), onset=EVERY_ONSET),
        GTP_BACKGROUND,
    ),
    Family(
        "quic-version-2",
        "An application release uses QUIC version 2, two Initials each and a greased fixed bit.",
        Surge(
            make_udp_session(
                443,
                ("57-85", "established", 64, make_range(0, 0x7FFFFFFF)),
                (["86-900", "86-900", 1280], "established", 24, make_range(0, 0x7FFFFFFF)),
                (1280, "new", 8, make_quic_prefixes(range(0xD0, 0xE0), 0x6B3343)),
                ("70-190", "established", 4, make_quic_prefixes(range(0xF0, 0x100), 0x6B3343)),
            ),
            NEW_CLIENTS,
            MINOR_WEB_HOST,
        ),
    ),
    Family(
        "quic-routable-connection-ids",
        "A new download service issues QUIC connection IDs that all start with its cluster's ID.",
        Surge(
            make_udp_session(
                443,
                (
                    ["60-64", "60-64", "65-85"],
                    "established",
                    88,
                    make_quic_prefixes(range(0x40, 0x80), 0x07C460),
                ),
                ("86-600", "established", 8, make_quic_prefixes(range(0x40, 0x80), 0x07C460)),
                ([1228, 1278, 1280], "new", 2, QUIC_INITIAL),
                ("70-190", "established", 2, make_quic_prefixes(range(0xE0, 0xF0), 0)),
            ),
            SUBSCRIBERS,
            UNUSED_HOST,
            options=DRIFT,
        ),
    ),
    Family(
        "tcp-keepalives",
        "A client release shortens the keepalive interval of idle push connections.",
        Traffic(
            make_tcp_session(5223, bulk_weight=0, handshake_weight=1),
            Sources(1_000_000),
            SERVICE_HOST,
        ),
        Surge(
            [make_empty_segments("A", [52, 52, 40, 41], "established", dst_port=5223)],
            Sources(1_000_000),
            SERVICE_HOST,
            multiple=(1.5, 3),
        ),
        needs_connection=True,
    ),
    Family(
        "tcp-fast-open",
        "Returning clients make short connections whose SYNs carry a ClientHello.",
        Surge(
            [
                Packets(
                    "tcp",
                    [589, 593, "594-760"],
                    "new",
                    12,
                    ["length", "tcp_window"],
                    dst_port=443,
                    tcp_flags="S",
                    tcp_window=SYN_WINDOWS,
                    payload_prefix=0x16030102,
                ),
                make_empty_segments("FA", 52, "established", 12),
                *make_tcp_session(ack_weight=48, data_weight=26, bulk_weight=0, handshake_weight=1),
            ],
            NEW_CLIENTS,
            MINOR_WEB_HOST,
            multiple=(6, 12),
        ),
    ),
    Family(
        "full-receive-buffers",
        "Video players fill their buffers, so many of their ACKs advertise a zero window.",
        Surge(
            [
                *make_tcp_session(data_weight=6, bulk_weight=0, handshake_weight=1),
                make_empty_segments("A", [40, 52, 52], "established", 22, tcp_window=0),
            ],
            SUBSCRIBERS,
            WEB_HOST,
            multiple=(5, 12),
        ),
        MPEG_TS_BACKGROUND,
    ),
    Family(
        "diameter-reattach",
        "Phones attach again after an outage, and known SCTP peers send more Diameter requests.",
        Traffic(DIAMETER, PEERS, SERVICE_HOST, multiple=(0.1, 0.3)),
        Surge(DIAMETER, PEERS, SERVICE_HOST, multiple=(2, 4), onset=FAST_ONSET, options=BURST),
        GTP_BACKGROUND,
    ),
    Family(
        "6rd-relay-failover",
        "An IPv6-in-IPv4 relay takes over the home routers of another relay.",
        Traffic(
            IPV6_IN_IPV4,
            Sources(20_000, prefixes=["82.224.0.0/12"], zipf=0.6, ttl="56-61"),
            SERVICE_HOST,
        ),
        Surge(
            IPV6_IN_IPV4,
            Sources(Variants(90_000, 250_000), prefixes=["88.160.0.0/11"], zipf=0.6, ttl="54-60"),
            SERVICE_HOST,
            multiple=(2, 6),
            onset=FAST_ONSET,
        ),
        ip_version=4,
    ),
    Family(
        "origin-keepalive-disabled",
        "The proxies open one origin connection per request, so SYN-ACKs and FINs multiply.",
        Traffic(ORIGIN_RESPONSES, ORIGINS, PROXY),
        Surge(
            [
                copy_with_weight(packets, weight)
                for packets, weight in zip(ORIGIN_RESPONSES, (2, 2, 2, 1, 1), strict=True)
            ],
            ORIGINS,
            PROXY,
            multiple=(6, 14),
            onset=FAST_ONSET,
        ),
    ),
    Family(
        "path-mtu-reduction",
        "A download peak is rerouted through a tunnel, whose routers report a smaller MTU.",
        Surge(
            make_tcp_session(ack_weight=300),
            NEW_CLIENTS,
            WEB_HOST,
            multiple=(4, 10),
            onset=Onset.STEP,
        ),
        Surge(
            [
                Packets(
                    ICMP,
                    ByIpVersion([56, 96, 576], 1260),
                    "established",
                    1,
                    ["length"],
                    icmp_type=ByIpVersion(3, 2),
                    icmp_code=ByIpVersion(4, 0),
                    payload_prefix=ByIpVersion(0x450005DC, IPV6_HEADER),
                )
            ],
            Sources(Variants(400, 2000), ttl=["54-60", "244-250"]),
            WEB_HOST,
            multiple=(1.2, 2),
            onset=Onset.STEP,
            delay_s=1,
        ),
        needs_connection=True,
    ),
    Family(
        "memcached-reads",
        "Restarted application servers read far more from their usual memcached servers over UDP.",
        Traffic(MEMCACHED_REPLIES, CACHE_SERVERS, Destination("service", 2)),
        Surge(
            MEMCACHED_REPLIES,
            CACHE_SERVERS,
            Destination("service", 2),
            multiple=(2, 6),
            onset=FAST_ONSET,
        ),
    ),
    Family(
        "dnssec-key-rollover",
        "A key rollover makes a resolver fetch large DNSKEY answers, some of them in fragments.",
        Traffic(DNS_ANSWERS, ORIGINS, SERVICE_HOST),
        Surge(
            [
                *DNS_ANSWERS,
                Packets("udp", [892, 1167, 1442, 1453], "established", 3, src_port=53),
                Packets(
                    "udp", ByIpVersion(1500, 1476), "established", src_port=53, fragment="first"
                ),
                Packets("udp", "60-600", fragment="later"),
            ],
            ORIGINS,
            SERVICE_HOST,
            multiple=(2, 8),
        ),
        needs_connection=True,
    ),
    Family(
        "one-way-video-feeds",
        "Known encoders raise the bit rate of one-way MPEG-TS feeds when the matches start.",
        Traffic(MPEG_TS_OVER_RTP, ENCODERS, SERVICE_HOST),
        Surge(MPEG_TS_OVER_RTP, ENCODERS, SERVICE_HOST, multiple=(1.5, 4), onset=Onset.STEP),
        DTLS_BACKGROUND,
    ),
    Family(
        "turn-channel-data",
        "Direct calls are disabled, so clients allocate TURN channels on the existing media port.",
        Traffic(WEBRTC, SUBSCRIBERS, MEDIA),
        Surge(
            make_udp_session(
                3478,
                *[
                    (32 + length, "established", weight, 0x40000000 | length)
                    for length, weight in [
                        (58, 6),
                        (94, 12),
                        (121, 14),
                        (687, 8),
                        (1043, 17),
                        (1108, 22),
                        (1172, 18),
                    ]
                ],
                (56, "new", 1, 0x00030008),
                (140, "established", 1, 0x0003005C),
                (152, "established", 1, 0x00090068),
            ),
            SUBSCRIBERS,
            MEDIA,
        ),
        needs_connection=True,
    ),
    Family(
        "cluster-image-pull",
        "A cluster behind a few NAT addresses downloads images over heavy-tailed connections.",
        Surge(
            make_tcp_session(ack_weight=99, data_weight=1, bulk_weight=0, handshake_weight=0),
            NAT_GATEWAYS,
            MINOR_WEB_HOST,
            multiple=(2, 5),
            onset=Onset.STEP,
            options={
                "sessions": {"count": Variants(3000, 800), "zipf": 0.8, "duration_s": 8},
                **BURST,
            },
        ),
        Surge(
            make_tcp_session(ack_weight=0, data_weight=0, bulk_weight=0),
            NAT_GATEWAYS,
            MINOR_WEB_HOST,
            multiple=(0.001, 0.002),
            onset=Onset.STEP,
        ),
        needs_connection=True,
    ),
    Family(
        "established-random-segments",
        "Bots complete a handshake, then send raw PSH-ACKs of one size whose payload is not TLS.",
        Flood(
            [
                Packets(
                    "tcp",
                    Variants(808, 1064, 808, 552),
                    "established",
                    1,
                    ["tcp_window"],
                    dst_port=443,
                    tcp_flags="PA",
                    tcp_window="0-65535",
                )
            ],
            SOCKET_BOTS,
            WEB_HOST,
        ),
        DTLS_BACKGROUND,
    ),
    Family(
        "random-flags-carpet",
        "Bots send mid-size TCP packets with random flags and ports to a whole prefix.",
        Flood(
            [
                Packets(
                    "tcp",
                    "540-750",
                    "closed",
                    tcp_flags=[
                        "A",
                        "PA",
                        "S",
                        "SA",
                        "FA",
                        "R",
                        "RA",
                        "FPA",
                        "SP",
                        "P",
                        "AE",
                        "PAC",
                    ],
                )
            ],
            BOTS,
            WEB_PREFIX,
            multiple=(2, 30),
            onset=EVERY_ONSET,
            options=DRIFT,
        ),
        GTP_BACKGROUND,
    ),
    Family(
        "udp-carpet-at-relays",
        "Bots send mid-size UDP to the addresses and port range on which relays receive media.",
        Traffic(
            RELAYED_MEDIA,
            SUBSCRIBERS,
            Destination("service", 5),
            multiple=(0.3, 0.7),
            options={"sessions": {"count": 5000, "zipf": 0.3, "duration_s": 120}},
        ),
        Flood(
            [Packets("udp", "540-750", "closed", dst_port="49152-65535")],
            BOTS,
            Destination("service", 5),
        ),
        needs_connection=True,
    ),
    Family(
        "gre-at-gateway",
        "Thousands of bots send GRE with a narrow length to a gateway that has a few real peers.",
        Traffic(GRE, PEERS, TUNNEL_HOST),
        Flood(
            [
                Packets(
                    "gre",
                    Variants(564, 578, 1076, "540-750"),
                    payload_prefix=Variants(0x0800, 0x6558),
                )
            ],
            BOTS,
            TUNNEL_HOST,
        ),
    ),
    Family(
        "sip-reflection-at-registrar",
        "Reflected SIP responses have the headers of the phones' responses to a registrar.",
        Traffic(
            make_udp_session(
                5060,
                (
                    "450-900",
                    "new",
                    3,
                    [encode_prefix(method) for method in ("REGISTER", "INVITE", "SUBSCRIBE")],
                ),
                ("350-750", "established", 2, SIP_RESPONSE),
            ),
            replace(SUBSCRIBERS, src_port=[5060, "1024-65535"]),
            SERVICE_HOST,
        ),
        Flood(
            [
                Packets(
                    "udp",
                    "350-750",
                    "new",
                    1,
                    ["length"],
                    src_port=5060,
                    dst_port=5060,
                    payload_prefix=SIP_RESPONSE,
                )
            ],
            REFLECTORS,
            SERVICE_HOST,
        ),
        needs_connection=True,
    ),
    Family(
        "coap-reflection-during-reports",
        "CoAP discovery responses are reflected at a CoAP server while its meters report more.",
        Traffic(COAP_REPORTS, NEW_CLIENTS, SERVICE_HOST),
        Surge(COAP_REPORTS, NEW_CLIENTS, SERVICE_HOST, multiple=(1.5, 3), onset=FAST_ONSET),
        Flood(
            [
                Packets(
                    "udp",
                    "300-1100",
                    "new",
                    1,
                    ["length"],
                    src_port=5683,
                    dst_port=5683,
                    payload_prefix=Variants(0x60457D70, make_range(0x60450000, 0x6045FFFF)),
                )
            ],
            REFLECTORS,
            SERVICE_HOST,
            multiple=(1.5, 10),
            delay_s=2,
        ),
    ),
    Family(
        "tftp-reflection",
        "TFTP servers reflect first data blocks and errors from ephemeral ports.",
        Flood(
            [
                Packets(
                    "udp",
                    length,
                    Variants("new", "closed"),
                    weight,
                    dst_port=Variants(443, "1024-65535"),
                    payload_prefix=payload,
                )
                for length, weight, payload in [(544, 3, 0x00030001), (47, 1, 0x00050001)]
            ],
            replace(REFLECTORS, per_source=["ttl"]),
            WEB_HOST,
            multiple=(1.5, 5),
            onset=EVERY_ONSET,
        ),
        MPEG_TS_BACKGROUND,
    ),
    Family(
        "quic-handshake-reflection",
        "QUIC servers reflect Initial and Handshake packets at the QUIC port.",
        Flood(
            [
                Packets(
                    "udp",
                    [1228, 1278, 1280],
                    "new",
                    1,
                    ["length"],
                    src_port=443,
                    dst_port=443,
                    payload_prefix=[*QUIC_INITIAL, *make_quic_prefixes(range(0xE0, 0xF0), 0) * 2],
                )
            ],
            REFLECTORS,
            WEB_HOST,
        ),
        DTLS_BACKGROUND,
    ),
    Family(
        "dht-reflection-during-vpn-logins",
        "BitTorrent nodes reflect DHT responses at a WireGuard port while its clients connect.",
        Traffic(WIREGUARD, SUBSCRIBERS, TUNNEL_HOST),
        Surge(WIREGUARD, NEW_CLIENTS, TUNNEL_HOST, multiple=(2, 6), onset=Onset.STEP),
        Flood(
            [
                Packets(
                    "udp",
                    "294-460",
                    "new",
                    1,
                    ["length", "payload_prefix"],
                    src_port=[6881, "1024-65535", "1024-65535"],
                    dst_port=51820,
                    payload_prefix=[encode_prefix("d1:rd2:id"), encode_prefix("d2:ip")],
                )
            ],
            REFLECTORS,
            TUNNEL_HOST,
            multiple=(2, 10),
            onset=Variants(Onset.RAMP, Onset.SLOW_RAMP),
        ),
    ),
    Family(
        "raknet-ping-during-event",
        "Spoofed RakNet pings, truncated or with a high TTL, go to a game while players join.",
        Traffic(RAKNET, SUBSCRIBERS, SERVICE_HOST),
        Surge(RAKNET, Sources(70_000, zipf=0.2), SERVICE_HOST, multiple=(2, 5), onset=FAST_ONSET),
        Flood(
            [
                Packets(
                    "udp",
                    Variants(61, 53),
                    "new",
                    dst_port=19132,
                    ttl=Variants("236-248", "44-60"),
                    payload_prefix=0x01000000,
                )
            ],
            SPOOFED,
            SERVICE_HOST,
            multiple=(2, 15),
            delay_s=1,
        ),
    ),
    Family(
        "syn-privileged-source-ports",
        "SYNs copy the clients' options but come from ports below 1024, during a flash crowd.",
        Surge(HTTPS + QUIC, NEW_CLIENTS, WEB_HOST, multiple=(2, 6), onset=Onset.STEP),
        Flood(
            [
                make_empty_segments(
                    "S",
                    [52, 60, 64],
                    "new",
                    src_port=Variants(80, "1-1023", 0, 53),
                    tcp_window=SYN_WINDOWS,
                )
            ],
            Sources(None, per_source=[]),
            WEB_HOST,
            multiple=(3, 20),
            onset=Onset.RAMP,
        ),
    ),
    Family(
        "dns-amplification-queries",
        "One query is repeated from a third party's few addresses, to use the site as a reflector.",
        Flood(
            make_udp_session(53, (Variants(68, 64, 71, 66), "new", 1, RECURSIVE_QUERY)),
            Sources(
                Variants(1, 8, 4, 2),
                prefixes=[ByIpVersion("141.98.252.0/24", "2a03:1b20:4::/48")],
                ttl=Variants("238-244", "50-54"),
                src_port="1024-65535",
                per_source=[],
            ),
            DNS,
            multiple=(3, 12),
            onset=EVERY_ONSET,
        ),
    ),
    Family(
        "dns-error-loop",
        "Faulty name servers exchange error responses with the site's name server in a loop.",
        Flood(
            [
                Packets(
                    "udp",
                    40,
                    Variants("new", "established"),
                    src_port=53,
                    dst_port=53,
                    payload_prefix=make_id_prefixes(0x8101),
                )
            ],
            Sources(Variants(60, 400, 1500, 20), zipf=0.5),
            DNS_HOST,
            multiple=(2, 8),
            onset=Variants(Onset.RAMP, Onset.RAMP, Onset.SLOW_RAMP),
        ),
        GTP_BACKGROUND,
    ),
    Family(
        "icmp-time-exceeded",
        "Routers reflect time exceeded messages at a host that also receives path MTU messages.",
        Traffic(PATH_MTU, PEERS, WEB_HOST, multiple=(0.0001, 0.001)),
        Flood(
            [
                Packets(
                    ICMP,
                    ByIpVersion([56, 96, 168, 576], [124, 1260]),
                    "unknown",
                    1,
                    ["length"],
                    icmp_type=ByIpVersion(11, 3),
                    payload_prefix=ByIpVersion(0x45000240, 0x60000000),
                )
            ],
            replace(REFLECTORS, ttl=["48-60", "240-250"]),
            WEB_HOST,
            onset=EVERY_ONSET,
        ),
    ),
    Family(
        "fin-ack-mimic",
        "FIN-ACKs have the clients' headers but belong to no connection.",
        Flood(
            [make_empty_segments("FA", [40, 52, 52], "new")],
            replace(BOTS, src_port=CLIENTS.src_port),
            WEB_HOST,
            options=BURST,
            multiple=(1.5, 15),
        ),
        needs_connection=True,
    ),
    Family(
        "tcp-first-fragments",
        "First fragments of TCP segments arrive at the web port, and the rest never does.",
        Flood(
            [
                Packets(
                    "tcp",
                    Variants(52, 572, 60, 1276),
                    "new",
                    dst_port=443,
                    tcp_flags=Variants("A", "PA"),
                    tcp_window=SCALED_WINDOWS,
                    fragment="first",
                )
            ],
            BOTS,
            WEB_HOST,
        ),
        MPEG_TS_BACKGROUND,
    ),
    Family(
        "ten-vectors",
        "Eight reflection vectors, echo replies and TCP to port 0 start together.",
        Flood(
            [
                make_reflection(17, "80-540", make_range(0x22412020, 0x22597A7A)),
                make_reflection(137, [185, 239, 257, 275], 0xE5D88400),
                make_reflection(427, "300-1428", make_range(0x02020001, 0x02020005)),
                make_reflection(520, 532, 0x02010000),
                make_reflection(1434, "130-700", make_range(0x05000000, 0x05FFFFFF)),
                make_reflection(5353, "100-500", 0x00008400),
                make_reflection(10001, "130-250", make_range(0x01000062, 0x010000DA)),
                make_reflection(27015, "120-1288", 0xFFFFFFFF),
                Packets(ICMP, 1028, icmp_type=ByIpVersion(0, 129)),
            ],
            REFLECTORS,
            MINOR_WEB_HOST,
            multiple=(1.5, 3),
            onset=Onset.STEP,
        ),
        Flood(
            [make_empty_segments("S", 40, "closed", dst_port=0, tcp_window=512)],
            SPOOFED,
            MINOR_WEB_HOST,
            multiple=(1.5, 3),
            onset=Onset.STEP,
        ),
    ),
    Family(
        "vector-rotation-during-crowd",
        "Each of three vectors replaces the previous one after 4.5 s, while a crowd arrives.",
        Surge(HTTPS + QUIC, NEW_CLIENTS, WEB_HOST, onset=Onset.STEP, multiple=(2, 6), delay_s=2),
        Flood(
            [make_empty_segments("SA", 44, "new", tcp_window=SYN_WINDOWS)],
            BOTS,
            WEB_HOST,
            multiple=(2, 10),
            onset=Onset.STEP,
            options={"duration_s": 4.5},
        ),
        Flood(
            make_udp_session(443, ("200-900", "new", 1, encode_prefix("GET /"))),
            BOTS,
            WEB_HOST,
            multiple=(2, 10),
            onset=Onset.STEP,
            delay_s=4.5,
            options={"duration_s": 4.5},
        ),
        Flood(
            [Packets("esp", "540-750")],
            BOTS,
            WEB_HOST,
            multiple=(2, 10),
            onset=Onset.STEP,
            delay_s=9,
        ),
    ),
    Family(
        "client-hello-replay-long-ramp",
        "Spoofed copies of one ClientHello, without handshakes, rise for 45 s as traffic grows.",
        Surge(HTTPS + QUIC, CLIENTS, WEB, multiple=(1, 3), onset=Onset.SLOW_RAMP),
        # `delay_s` extends the case over the ramp, and `options` replaces the timing.
        Flood(
            [
                Packets(
                    "tcp",
                    Variants(557, 569),
                    "new",
                    dst_port=443,
                    tcp_flags="PA",
                    tcp_window=Variants(502, 65535, "0-65535"),
                    payload_prefix=0x16030102,
                )
            ],
            SPOOFED,
            WEB_HOST,
            multiple=(2, 5),
            onset=Onset.STEP,
            delay_s=45,
            options={"start_s": 6, "ramp_s": 45},
        ),
    ),
    Family(
        "spoofed-rtp",
        "Spoofed RTP has valid headers, but a payload type that the media servers never use.",
        Traffic(WEBRTC, SUBSCRIBERS, MEDIA, multiple=(0.3, 1.5), options=DRIFT),
        Flood(
            make_udp_session(
                3478,
                (
                    Variants(200, 60),
                    "new",
                    1,
                    Variants(
                        make_range(0x80000000, 0x8000FFFF), make_range(0x80120000, 0x8012FFFF)
                    ),
                ),
            ),
            SPOOFED,
            MEDIA_HOST,
        ),
        GTP_BACKGROUND,
    ),
]
