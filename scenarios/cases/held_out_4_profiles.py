"""The reactions, senders and protocols of `held_out_4`."""

import random
from dataclasses import replace

from model import ByIpVersion, Destination, Packets, Sources, Value, Variants
from profiles import (
    ANY_PAYLOAD,
    CLIENTS,
    ORIGIN_RESPONSES,
    QUIC_INITIAL,
    QUIC_SHORT_HEADER,
    SCALED_WINDOWS,
    TLS_RECORD,
    encode_prefix,
    make_range,
    make_tcp_session,
    make_udp_session,
)


def make_reaction(kind: str, rtt_ms: Value, **keys: Value) -> dict[str, Value]:
    return {"kind": kind, "rtt_ms": rtt_ms, **keys}


def make_segments(
    flags: Value, length: Value, connection: Value, weight: float = 1, **fields: Value
) -> Packets:
    """Return TCP segments whose window is constant for each source, by default to port 443."""
    defaults: dict[str, Value] = {
        "dst_port": 443,
        "tcp_window": SCALED_WINDOWS,
        "payload_prefix": 0,
    }
    return Packets(
        "tcp", length, connection, weight, ["tcp_window"], tcp_flags=flags, **defaults | fields
    )


def make_ipv6_subnets(count: int) -> list[Value]:
    """Return `count` /64 prefixes of 2400::/6."""
    rng = random.Random(count)
    return [
        f"{rng.choice(['2409', '2601', '2604', '2405'])}:"
        + ":".join(f"{rng.getrandbits(16):x}" for _ in range(3))
        + "::/64"
        for _ in range(count)
    ]


STALL = make_reaction("stall", Variants([10, 120], [20, 250], [5, 60], [30, 180]))
NEARBY_STALL = make_reaction("stall", Variants([2, 15], [8, 40]))
# A tunnel also carries some real-time traffic, which continues.
TUNNEL_STALL = STALL | {"rate": Variants(0.1, 0.05, 0.25, 0.15)}
RESOLVER_RETRY = make_reaction("retry", [5, 150], rate=Variants(3, 1.5, 2, 1.2))
BOT_RTT_MS = Variants([30, 300], [60, 220], [15, 150], [100, 350])

BURST: dict[str, Value] = {"burst": {"factor": 2, "duration_s": 0.2, "probability": 0.1}}
DRIFT: dict[str, Value] = {"drift": {"amplitude": 0.2, "period_s": Variants(30, 8, 20, 12)}}

EGRESS_PREFIX = Destination("service", 8, offset=256)
GAME_FLEET = Destination("service", 4, offset=64)

CONTENT_SERVERS = Sources(
    Variants(3000, 600, 8000, 1500),
    prefixes=[
        ByIpVersion("74.125.0.0/16", "2607:f8b0::/32"),
        ByIpVersion("23.192.0.0/11", "2600:1400::/24"),
        ByIpVersion("157.240.0.0/16", "2a03:2880::/32"),
    ],
    zipf=0.7,
    ttl="54-60",
    src_port=443,
    per_source=["ttl"],
)
LOAD_BALANCERS = Sources(
    Variants(24, 64, 12, 40),
    prefixes=[ByIpVersion("185.46.212.0/24", "2a04:4e40:10::/48")],
    ttl="61-62",
)
PLAYERS = Sources(Variants(40_000, 90_000, 25_000, 60_000), zipf=0.1)
RENTED_HOSTS = Sources(
    Variants(400, 60, 1500, 150),
    prefixes=[
        ByIpVersion("159.65.128.0/20", "2604:a880:400::/48"),
        ByIpVersion("95.216.32.0/20", "2a01:4f9:c010::/48"),
    ],
    zipf=0.2,
    ttl="48-56",
    src_port="32768-60999",
    per_source=["ttl"],
)
SHORT_LIVED_CLIENTS = replace(CLIENTS, zipf=0.4, per_source=["ttl"])

CLOUD_GAMING_INPUT: Value = [93, 97, 97, 109, "110-160"]
CLOUD_GAMING = make_udp_session(
    9002,
    (CLOUD_GAMING_INPUT, "established", 70, 0x17FEFD00),
    ("66-130", "established", 26, make_range(0x8FCD0005, 0x8FCD0015)),
    ("74-110", "established", 3, 0x81C90007),
    (128, "established", 0.9, 0x00010050),
    (128, "new", 0.1, 0x00010050),
)
# A DNS-over-QUIC query is padded to a multiple of 128 bytes.
DNS_OVER_QUIC = make_udp_session(
    853,
    ([191, 195, 199, 323], "established", 42, QUIC_SHORT_HEADER),
    ("57-75", "established", 44, QUIC_SHORT_HEADER),
    ([1228, 1280], "new", 7, QUIC_INITIAL),
    ([1228, 1280], "established", 7, QUIC_INITIAL),
)
# QUIC and TCP from content servers to the clients behind a VPN service's addresses.
EGRESS_QUIC_LENGTHS: Value = [1278, 1278, 1280, 1385]
EGRESS_DOWNLOADS = [
    Packets("udp", EGRESS_QUIC_LENGTHS, "established", 110, payload_prefix=QUIC_SHORT_HEADER),
    Packets("udp", ["53-80", "81-1277"], "established", 18, payload_prefix=QUIC_SHORT_HEADER),
    Packets("udp", [1228, 1278], "established", 2, payload_prefix=QUIC_INITIAL),
    *ORIGIN_RESPONSES,
]
# lwIP sends only the MSS option, and does not scale its window.
EMBEDDED_HTTPS = [
    make_segments("S", 44, "new", 5, tcp_window=[5744, 5760]),
    make_segments("A", 40, "established", 62, tcp_window="1436-5760"),
    make_segments(
        "PA",
        [91, 115, "230-420"],
        "established",
        26,
        tcp_window="1436-5760",
        payload_prefix=[0x16030300, 0x14030300, TLS_RECORD],
    ),
    make_segments(["FA", "RA"], 40, "established", 5, tcp_window="1436-5760"),
]
FIX_ORDERS = make_tcp_session(
    9878,
    ack_weight=45,
    data_weight=55,
    bulk_weight=0.5,
    handshake_weight=0.01,
    data_length=["190-290", "190-290", "291-800"],
    payload_prefix=encode_prefix("8=FIX"),
)
# IPFIX starts with its version and length, and sFlow with its version.
FLOW_EXPORTS = [
    *make_udp_session(
        4739,
        *[
            (28 + length, "new", weight, 0x000A0000 | length)
            for length, weight in [(1396, 40), (1364, 22), (1420, 12), (468, 4), (164, 2)]
        ],
    ),
    *make_udp_session(6343, (list(range(1180, 1432, 4)), "new", 20, 5)),
]
GAME_PORTS = "7777-7808"
GAME_UPDATES = [
    Packets("udp", length, connection, weight, ["dst_addr", "dst_port"], dst_port=GAME_PORTS)
    for length, connection, weight in [
        ("48-130", "established", 85),
        ("131-540", "established", 14.7),
        ("57-90", "new", 0.3),
    ]
]
GIT_FETCHES = [
    *make_tcp_session(
        22,
        ack_weight=84,
        data_weight=11,
        bulk_weight=1,
        handshake_weight=1,
        data_length=[88, 96, 104, 120, "121-1200"],
        payload_prefix=ANY_PAYLOAD,
    ),
    make_segments(
        "PA", [73, 93], "established", dst_port=22, payload_prefix=encode_prefix("SSH-2.0")
    ),
]
HTTP_REDIRECTS = make_tcp_session(
    80,
    ack_weight=3,
    data_weight=1,
    bulk_weight=0,
    handshake_weight=1,
    data_length="180-900",
    payload_prefix=encode_prefix("GET /"),
)
IKE_AND_ESP = [
    Packets("udp", [460, 632, 652, 1172], "new", 1, ["length"], dst_port=500),
    Packets("udp", "108-1300", "established", 3, dst_port=4500, payload_prefix=0),
    Packets(
        "udp",
        [116, 132, 132, "148-1400", 1452],
        "established",
        196,
        ["payload_prefix"],
        dst_port=4500,
        payload_prefix=ANY_PAYLOAD,
    ),
]
IP_IN_IP_PROTOCOL = ByIpVersion(4, 41)
# The payload prefix is the start of a client's IP header, which in IPv4 includes its length.
IP_IN_IP = [
    Packets(
        IP_IN_IP_PROTOCOL,
        ByIpVersion(make_range(20 + low, 20 + high), make_range(40 + low, 40 + high)),
        "unknown",
        weight,
        payload_prefix=ByIpVersion(
            make_range(0x45000000 | low, 0x45000000 | high), make_range(0x60000000, 0x600FFFFF)
        ),
    )
    for low, high, weight in [
        (40, 40, 18),
        (52, 52, 42),
        (60, 64, 3),
        (80, 1400, 31),
        (1440, 1440, 6),
    ]
]
# An L2TP data message starts with its flags and tunnel ID, a control message with its length.
L2TP = [
    Packets(
        "udp",
        [78, 90, 90, "91-1400", 1498],
        "established",
        97,
        ["payload_prefix"],
        dst_port=1701,
        payload_prefix=make_range(0x00020001, 0x0002FFFF),
    ),
    *make_udp_session(
        1701, (40, "established", 1.5, 0xC802000C), (124, "established", 1.5, 0xC8020060)
    ),
]
# The first byte is the opcode. P_DATA_V2 continues with the peer ID, the others with a session ID.
OPENVPN = [
    Packets(
        "udp",
        [68, 92, 104, 104, "105-1400", 1452],
        "established",
        96,
        ["payload_prefix"],
        dst_port=1194,
        payload_prefix=make_range(0x48000000, 0x4800FFFF),
    ),
    *make_udp_session(
        1194,
        ([42, 82], "new", 0.5, make_range(0x38000000, 0x38FFFFFF)),
        ("150-1250", "established", 2, make_range(0x20000000, 0x20FFFFFF)),
        ("50-98", "established", 1.5, make_range(0x28000000, 0x28FFFFFF)),
    ),
]
# A ClientHello with an X25519MLKEM768 key share takes two segments or two Initials.
POST_QUANTUM_REQUESTS = [
    *make_tcp_session(ack_weight=36, data_weight=14, bulk_weight=0, handshake_weight=5),
    make_segments(
        "A",
        [1500, 1500, 1492, 1400],
        "established",
        5,
        payload_prefix=make_range(0x16030106, 0x16030108),
    ),
    make_segments("PA", "310-760", "established", 5, payload_prefix=ANY_PAYLOAD),
    make_segments("PA", [104, 116, 132], "established", 5, payload_prefix=0x14030300),
    *make_udp_session(
        443,
        (1278, "new", 8, QUIC_INITIAL),
        (1278, "established", 4, QUIC_INITIAL),
        ("57-85", "established", 22, QUIC_SHORT_HEADER),
        ("86-900", "established", 12, QUIC_SHORT_HEADER),
    ),
]
QUIC_CACHE_FILL = make_udp_session(
    4433,
    (1480, "established", 94, QUIC_SHORT_HEADER),
    (["57-85", "86-1479"], "established", 5.98, QUIC_SHORT_HEADER),
    (1280, "new", 0.02, QUIC_INITIAL),
)
# G.711 and G.729 with 20 ms per packet, and RTCP sender reports.
RECORDED_CALLS = [
    Packets("udp", length, "established", weight, dst_port="16384-32767", payload_prefix=payload)
    for length, weight, payload in list[tuple[int, float, Value]](
        [
            (200, 50, make_range(0x80000000, 0x8000FFFF)),
            (200, 35, make_range(0x80080000, 0x8008FFFF)),
            (60, 14.6, make_range(0x80120000, 0x8012FFFF)),
            (108, 0.4, 0x81C8000C),
        ]
    )
]
SPEED_TESTS = make_tcp_session(
    8080, ack_weight=20, data_weight=4, bulk_weight=75, handshake_weight=0.2
)
TCP_GAME = make_tcp_session(
    25565,
    ack_weight=55,
    data_weight=44,
    bulk_weight=0,
    handshake_weight=0.3,
    data_length=["55-100", "55-100", "101-400"],
    payload_prefix=ANY_PAYLOAD,
)
# BEP 15: a connect request starts with the protocol's constant, the others with a connection ID.
TRACKER_REQUESTS = make_udp_session(
    6969,
    (44, "new", 46, 0x00000417),
    ([126, 126, 137], "new", 48, ANY_PAYLOAD),
    ([64, 84, 244], "new", 6, ANY_PAYLOAD),
)
