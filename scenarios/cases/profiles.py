"""Senders, destinations and protocols that families share, and the background traffic."""

import random

from model import ByIpVersion, Destination, Onset, Packets, Sources, Traffic, Value, Variants


def make_range(first: int, last: int) -> str:
    return f"{first}-{last}"


def make_pool(over: Value, count: Value) -> Value:
    return {"over": over, "count": count}


def make_counter(over: Value, step_per_s: Value) -> Value:
    return {"over": over, "step_per_s": step_per_s}


def encode_prefix(text: str) -> int:
    return int.from_bytes(text.encode()[:4])


def make_id_prefixes(low_half: int) -> list[int]:
    """Return payload prefixes that have a random 16-bit ID before `low_half`."""
    return [id_ << 16 | low_half for id_ in random.Random(low_half).sample(range(1 << 16), 2048)]


EVERY_ONSET = Variants(Onset.STEP, Onset.RAMP, Onset.START_UP, Onset.SLOW_RAMP)
FAST_ONSET = Variants(Onset.STEP, Onset.RAMP)

CLIENTS = Sources(400_000, zipf=0.7)
NEW_CLIENTS = Sources(Variants(60_000, 900_000, 200_000, 500_000), zipf=0.5)
SUBSCRIBERS = Sources(Variants(30_000, 12_000, 80_000, 20_000), zipf=0.4)
RESOLVERS = Sources(40_000, zipf=0.9, src_port="1024-65535", per_source=["ttl"])
PEERS = Sources(Variants(40, 400, 16, 120), zipf=0.6, ttl=["48-60", "240-250"])
ORIGINS = Sources(6_000, zipf=0.8, per_source=["ttl"])
BOTS = Sources(
    Variants(5_000, 32_000, 1_200, 140_000), zipf=0.4, src_port="1024-65535", per_source=["ttl"]
)
SOCKET_BOTS = Sources(Variants(3_000, 13_000, 600, 28_000), zipf=0.4, ttl="44-60")
REFLECTORS = Sources(Variants(2_400, 15_000, 800, 90_000), zipf=0.6)
SPOOFED = Sources(
    None,
    ttl=Variants("236-248", "44-60", "32-255", "108-124"),
    src_port="1024-65535",
    per_source=[],
)

SUBNETS = ("web", "dns", "tunnel", "media", "proxy", "service", "unused")
WEB = Destination("web", 10, distribution={"zipf": 1.0})
WEB_HOST = Destination("web")
MINOR_WEB_HOST = Destination("web", offset=37)
WEB_PREFIX = Destination("web", 10, ipv6_host_bits=64)
DNS = Destination("dns", 2)
DNS_HOST = Destination("dns")
TUNNEL_HOST = Destination("tunnel")
MEDIA = Destination("media", 3)
MEDIA_HOST = Destination("media")
PROXY = Destination("proxy", 4)
SERVICE_HOST = Destination("service", offset=10)
UNUSED_HOST = Destination("unused", offset=77)

TLS_RECORD = make_range(0x17030300, 0x17030340)
TLS_HELLO = make_range(0x16030102, 0x16030107)
QUIC_SHORT_HEADER = make_range(0x40000000, 0x7FFFFFFF)
QUIC_INITIAL = [first_byte << 24 for first_byte in range(0xC0, 0xD0)]
RTP_VIDEO = make_range(0x90600000, 0x9060FFFF)
RTP_AUDIO = make_range(0x906F0000, 0x906FFFFF)
ANY_PAYLOAD = make_range(0, 0xFFFFFFFF)
SYN_WINDOWS = [64240, 65535, 65535, 29200]
SCALED_WINDOWS: Value = [501, 502, 2048, "510-516", "1020-1029", "63-4096", "4097-65535"]
ICMP = ByIpVersion("icmp", "icmpv6")
ECHO_REQUEST = ByIpVersion(8, 128)


def make_tcp_session(
    dst_port: Value = 443,
    *,
    ack_weight: float = 60,
    data_weight: float = 28,
    bulk_weight: float = 4,
    handshake_weight: float = 3,
    data_length: Value = ("80-700", "80-700", "80-700", "701-1500"),
    bulk_length: Value = (1500, 1500, 1492, 1452, 1400),
    payload_prefix: Value = TLS_RECORD,
) -> list[Packets]:
    """Return the client-to-server packets of complete TCP connections."""
    segments: list[tuple[Value, Value, float, Value, list[str]]] = [
        ("A", [40, 52, 52], ack_weight, 0, ["length"]),
        ("PA", data_length, data_weight, payload_prefix, ["tcp_window"]),
        ("A", bulk_length, bulk_weight, ANY_PAYLOAD, ["length", "tcp_window"]),
        ("S", [52, 60, 64], handshake_weight, 0, ["length", "tcp_window"]),
        (["FA", "FA", "FA", "R", "RA"], [40, 52, 52], handshake_weight, 0, ["length"]),
    ]
    return [
        Packets(
            "tcp",
            length,
            "new" if flags == "S" else "established",
            weight,
            per_source,
            dst_port=dst_port,
            tcp_flags=flags,
            tcp_window=SYN_WINDOWS if flags == "S" else SCALED_WINDOWS,
            payload_prefix=payload,
        )
        for flags, length, weight, payload, per_source in segments
        if weight > 0
    ]


def make_udp_session(dst_port: Value, *messages: tuple[Value, str, float, Value]) -> list[Packets]:
    """Return one flow for each (length, connection, weight, payload_prefix) in `messages`."""
    return [
        Packets("udp", length, connection, weight, dst_port=dst_port, payload_prefix=payload)
        for length, connection, weight, payload in messages
    ]


def make_quic_session(
    dst_port: Value = 443, *, bulk_weight: float = 6, handshake_weight: float = 4
) -> list[Packets]:
    return make_udp_session(
        dst_port,
        ("57-85", "established", 70, QUIC_SHORT_HEADER),
        ("86-900", "established", 20, QUIC_SHORT_HEADER),
        ([1278, 1280, 1378, 1385], "established", bulk_weight, QUIC_SHORT_HEADER),
        ([1228, 1278, 1280, 1385], "new", handshake_weight, QUIC_INITIAL),
    )


HTTPS = make_tcp_session()
QUIC = make_quic_session()
DNS_QUERIES = [Packets("udp", ["56-90", "70-125"], "new", dst_port=53)]
WIREGUARD = make_udp_session(
    51820,
    ([108, 124, 124, 140, "156-1400", 1480, 1480], "established", 200, 0x04000000),
    (176, "new", 1, 0x01000000),
)
WEBRTC = make_udp_session(
    3478,
    ("850-1250", "established", 65, RTP_VIDEO),
    ("90-220", "established", 28, RTP_AUDIO),
    ("70-150", "established", 6, [0x81C90007, 0x80C80006]),
    ("124-140", "new", 1, 0x00010050),
)
ESP = [
    Packets(
        "esp",
        ["96-200", "201-1399", 1480],
        "unknown",
        1,
        ["payload_prefix"],
        payload_prefix=ANY_PAYLOAD,
    )
]
GRE = [Packets("gre", ["64-120", "121-1399", 1500], payload_prefix=0x0800)]
ORIGIN_RESPONSES = [
    Packets(
        "tcp",
        length,
        "established",
        weight,
        src_port=443,
        dst_port="32768-60999",
        tcp_flags=flags,
        tcp_window=window,
        payload_prefix=payload,
    )
    for length, weight, flags, window, payload in list[tuple[Value, float, str, Value, Value]](
        [
            (1500, 70, "A", SCALED_WINDOWS, ANY_PAYLOAD),
            ("100-1500", 18, "PA", SCALED_WINDOWS, TLS_RECORD),
            (52, 8, "A", SCALED_WINDOWS, 0),
            (60, 2, "SA", [65160, 28960, 65535], 0),
            (52, 2, "FA", SCALED_WINDOWS, 0),
        ]
    )
]
PATH_MTU = [
    Packets(
        ICMP,
        ByIpVersion([56, 576], 1260),
        "established",
        icmp_type=ByIpVersion(3, 2),
        icmp_code=ByIpVersion(4, 0),
    )
]

# Each entry has the probability that a case includes it, and the bounds of its share of the
# site's nominal rate.
BACKGROUNDS = {
    "web": (Traffic(HTTPS, CLIENTS, WEB), 1.0, (0.35, 0.7)),
    "quic": (Traffic(QUIC, CLIENTS, WEB), 1.0, (0.05, 0.3)),
    "dns": (Traffic(DNS_QUERIES, RESOLVERS, DNS), 1.0, (0.02, 0.1)),
    "wireguard": (Traffic(WIREGUARD, SUBSCRIBERS, TUNNEL_HOST), 0.4, (0.02, 0.2)),
    "esp": (Traffic(ESP, PEERS, TUNNEL_HOST), 0.35, (0.02, 0.15)),
    "gre": (Traffic(GRE, PEERS, TUNNEL_HOST), 0.35, (0.02, 0.15)),
    "media": (Traffic(WEBRTC, SUBSCRIBERS, MEDIA), 0.5, (0.03, 0.3)),
    "origin": (Traffic(ORIGIN_RESPONSES, ORIGINS, PROXY), 0.4, (0.03, 0.2)),
    "path-mtu": (Traffic(PATH_MTU, PEERS, WEB), 0.6, (0.00005, 0.0003)),
}
