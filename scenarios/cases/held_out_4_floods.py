"""The families of `held_out_4` whose floods must be dropped."""

from dataclasses import replace

from held_out_4_profiles import (
    BOT_RTT_MS,
    BURST,
    CLOUD_GAMING,
    CLOUD_GAMING_INPUT,
    CONTENT_SERVERS,
    DRIFT,
    EGRESS_DOWNLOADS,
    EGRESS_PREFIX,
    EGRESS_QUIC_LENGTHS,
    GAME_FLEET,
    GAME_PORTS,
    GAME_UPDATES,
    HTTP_REDIRECTS,
    IKE_AND_ESP,
    IP_IN_IP,
    IP_IN_IP_PROTOCOL,
    LOAD_BALANCERS,
    NEARBY_STALL,
    OPENVPN,
    PLAYERS,
    RENTED_HOSTS,
    RESOLVER_RETRY,
    SHORT_LIVED_CLIENTS,
    STALL,
    TCP_GAME,
    TUNNEL_STALL,
    make_ipv6_subnets,
    make_reaction,
    make_segments,
)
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
    Variants,
)
from profiles import (
    ANY_PAYLOAD,
    BOTS,
    CLIENTS,
    DNS,
    DNS_HOST,
    DNS_QUERIES,
    ECHO_REQUEST,
    EVERY_ONSET,
    FAST_ONSET,
    ICMP,
    MEDIA,
    MEDIA_HOST,
    MINOR_WEB_HOST,
    NEW_CLIENTS,
    QUIC,
    QUIC_INITIAL,
    QUIC_SHORT_HEADER,
    REFLECTORS,
    RESOLVERS,
    SCALED_WINDOWS,
    SERVICE_HOST,
    SOCKET_BOTS,
    SPOOFED,
    SUBSCRIBERS,
    UNUSED_HOST,
    WEB_HOST,
    WEB_PREFIX,
    WEBRTC,
    encode_prefix,
    make_id_prefixes,
    make_range,
    make_tcp_session,
    make_udp_session,
)

BOT_STALL = make_reaction("stall", BOT_RTT_MS)
MEDIA_BACKGROUND = Traffic(WEBRTC, SUBSCRIBERS, MEDIA)
RANDOM_PORT_DATAGRAMS = [Packets("udp", Variants("1300-1460", 1428, "500-800", 540), "closed")]
RECORDER_REPLIES = [
    Packets("udp", "700-1100", "closed", 1, ["length"], src_port=37810, payload_prefix=0x20000000)
]

FLOOD_FAMILIES = [
    Family(
        "openvpn-reflection-during-failover",
        "OpenVPN servers reflect session resets at a gateway while it takes over more clients.",
        Traffic(OPENVPN, SUBSCRIBERS, SERVICE_HOST, reaction=TUNNEL_STALL),
        Surge(
            OPENVPN,
            Sources(35_000, zipf=0.6),
            SERVICE_HOST,
            multiple=(1.5, 4),
            onset=FAST_ONSET,
            reaction=TUNNEL_STALL,
        ),
        Flood(
            [
                Packets(
                    "udp",
                    [42, 42, 42, 54],
                    "new",
                    src_port=1194,
                    dst_port=1194,
                    payload_prefix=make_range(0x40000000, 0x40FFFFFF),
                )
            ],
            REFLECTORS,
            SERVICE_HOST,
            multiple=(1.5, 15),
            delay_s=1.5,
        ),
    ),
    Family(
        "recorder-reflection-two-carpets",
        "Video recorders reflect discovery replies at two distant prefixes.",
        Flood(RECORDER_REPLIES, REFLECTORS, WEB_PREFIX, multiple=(1.5, 10), onset=EVERY_ONSET),
        Flood(
            RECORDER_REPLIES,
            REFLECTORS,
            Destination("proxy", 8, ipv6_host_bits=16),
            multiple=(1.5, 10),
            onset=EVERY_ONSET,
        ),
    ),
    Family(
        "empty-connections",
        "Rented hosts with real stacks open and close connections, and never send a payload.",
        Flood(
            [
                make_segments("S", 60, "new", tcp_window=64240),
                make_segments("A", 52, "established", tcp_window=502),
                make_segments(Variants("RA", "FA"), 52, "established", tcp_window=502),
            ],
            RENTED_HOSTS,
            WEB_HOST,
            multiple=(1.5, 5),
            reaction=BOT_STALL,
        ),
    ),
    Family(
        "repeated-http-requests",
        "Bots with real stacks repeat one kind of request on open connections to a redirect port.",
        Traffic(
            HTTP_REDIRECTS, SHORT_LIVED_CLIENTS, WEB_HOST, multiple=(0.05, 0.2), reaction=STALL
        ),
        Flood(
            [
                make_segments(
                    "PA",
                    Variants("380-620", 97, "700-1100", 143),
                    "established",
                    dst_port=80,
                    tcp_window=[229, 457, 502, 913],
                    payload_prefix=Variants(*map(encode_prefix, ("HEAD", "GET ", "POST", "HEAD"))),
                )
            ],
            replace(BOTS, src_port="32768-60999", ttl="44-60"),
            WEB_HOST,
            multiple=(1.5, 10),
            reaction=BOT_STALL,
        ),
    ),
    Family(
        "dns-load-generators",
        "Rented hosts send recursive queries from one socket each, and wait for the replies.",
        Flood(
            make_udp_session(53, (Variants("68-84", 77), "new", 1, make_id_prefixes(0x0100))),
            replace(RENTED_HOSTS, count=Variants(40, 16, 200, 80), per_source=["ttl", "src_port"]),
            DNS_HOST,
            multiple=(2, 10),
            onset=FAST_ONSET,
            reaction=make_reaction("wait", [10, 120], timeout_ms=Variants(5000, 1000, 2000, 500)),
        ),
    ),
    Family(
        "fixed-string-at-game-fleet",
        "Bots send one string to every address and port of a game's servers while matches start.",
        Traffic(GAME_UPDATES, Sources(8000), GAME_FLEET),
        Surge(GAME_UPDATES, PLAYERS, GAME_FLEET, multiple=(1.5, 4), onset=Onset.RAMP),
        Flood(
            make_udp_session(
                GAME_PORTS,
                (
                    Variants(78, 1052, "60-140", 97),
                    "new",
                    1,
                    Variants(*map(encode_prefix, ("std\0", "/x6r", "XXXX", "SAMP"))),
                ),
            ),
            SOCKET_BOTS,
            GAME_FLEET,
            multiple=(2, 20),
            delay_s=2,
        ),
    ),
    Family(
        "pausing-bots",
        "Bots send random payloads to the QUIC port, and pause briefly when they are dropped.",
        Flood(
            make_udp_session(443, (Variants(1052, 1468, "950-1200", 1428), "new", 1, ANY_PAYLOAD)),
            SOCKET_BOTS,
            WEB_HOST,
            multiple=(2, 20),
            reaction=make_reaction("pause", BOT_RTT_MS, timeout_ms=Variants(1000, 2500, 400, 1500)),
        ),
    ),
    Family(
        "victim-rotation",
        "A botnet sends UDP to random ports of three customers in turn, for 4 s each.",
        MEDIA_BACKGROUND,
        *[
            Flood(
                RANDOM_PORT_DATAGRAMS,
                BOTS,
                victim,
                multiple=(3, 12),
                onset=Onset.STEP,
                delay_s=4 * index,
                options={"duration_s": 4},
            )
            for index, victim in enumerate([MINOR_WEB_HOST, MEDIA_HOST, DNS_HOST])
        ],
    ),
    Family(
        "pulsed-syn-carpet",
        "Raw SYNs with the clients' options and another window go to a whole prefix in pulses.",
        # `delay_s` extends the case over the pulses, and `options` replaces the timing.
        Flood(
            [
                make_segments(
                    "S", 60, "new", dst_port=[80, 443], tcp_window=Variants(0, 14600, 0, 5840)
                )
            ],
            replace(BOTS, ttl="44-60"),
            WEB_PREFIX,
            multiple=(2, 25),
            onset=Onset.STEP,
            delay_s=16,
            options={
                "start_s": 7,
                "pulse": {"on_s": 4, "off_s": Variants(3, 6, 1, 12)},
                "duration_s": Variants(18, 14, 19, 20),
            },
        ),
    ),
    Family(
        "ipv6-random-interface-ids",
        "Bots draw each source address from their own /64, and each destination from the victim's.",
        Flood(
            [
                Packets(ICMP, Variants(28, 84), icmp_type=ECHO_REQUEST, payload_prefix=0),
                Packets("udp", Variants("40-200", 540, "1000-1260", 60), "closed"),
            ],
            Sources(None, prefixes=make_ipv6_subnets(600), ttl="44-60", per_source=[]),
            WEB_PREFIX,
            multiple=(1.5, 10),
            options=DRIFT,
        ),
        ip_version=6,
    ),
    Family(
        "open-tunnel-reflection",
        "Open tunnel hosts forward IP in IP of one size to an address that load balancers use.",
        Traffic(IP_IN_IP, LOAD_BALANCERS, SERVICE_HOST, multiple=(0.2, 0.6), reaction=STALL),
        Flood(
            [
                Packets(
                    IP_IN_IP_PROTOCOL,
                    Variants(1068, 568, 1320, 268),
                    payload_prefix=ByIpVersion(
                        Variants(0x45000418, 0x45000224, 0x45000514, 0x450000F8), 0x60000000
                    ),
                )
            ],
            replace(REFLECTORS, ttl=["44-60", "236-248"]),
            SERVICE_HOST,
            options=BURST,
            multiple=(1.5, 15),
        ),
    ),
    Family(
        "ike-init",
        "Spoofed IKE_SA_INIT requests, with a proposal that no client uses, go to a VPN gateway.",
        Traffic(IKE_AND_ESP, SUBSCRIBERS, SERVICE_HOST, multiple=(0.4, 1.5), reaction=TUNNEL_STALL),
        Flood(
            [
                Packets(
                    "udp",
                    Variants(324, 364, 404, 492),
                    "new",
                    src_port=Variants(500, "1024-65535"),
                    dst_port=500,
                )
            ],
            SPOOFED,
            SERVICE_HOST,
            onset=EVERY_ONSET,
        ),
    ),
    Family(
        "quic-handshake-bots-during-crowd",
        "Bots send Initials of one size and wait for each reply, while a QUIC crowd arrives.",
        Surge(QUIC, NEW_CLIENTS, WEB_HOST, multiple=(2, 5), onset=FAST_ONSET, reaction=STALL),
        Flood(
            make_udp_session(443, (Variants(1308, 1260, 1308, 1480), "new", 1, QUIC_INITIAL)),
            BOTS,
            WEB_HOST,
            multiple=(1.5, 8),
            delay_s=1,
            reaction=make_reaction("wait", BOT_RTT_MS, rate=Variants(0, 0.2)),
        ),
    ),
    Family(
        "ack-carpet-during-downloads",
        "Pure ACKs with the clients' headers but no connection cover a prefix during a release.",
        Surge(
            make_tcp_session(ack_weight=400),
            NEW_CLIENTS,
            Destination("web", 4),
            multiple=(2, 6),
            onset=FAST_ONSET,
            reaction=STALL,
        ),
        Flood(
            [
                Packets(
                    "tcp",
                    [40, 52, 52],
                    "new",
                    1,
                    ["length"],
                    dst_port=443,
                    tcp_flags="A",
                    tcp_window=SCALED_WINDOWS,
                    payload_prefix=0,
                )
            ],
            replace(BOTS, src_port=CLIENTS.src_port),
            Destination("web", 8),
            multiple=(2, 15),
            delay_s=1,
        ),
        needs_connection=True,
    ),
    Family(
        "quic-downloads-mimic-at-egress",
        "Packets with content servers' addresses and headers go to unused ports of a VPN's prefix.",
        Traffic(
            EGRESS_DOWNLOADS,
            CONTENT_SERVERS,
            EGRESS_PREFIX,
            multiple=(0.4, 1.5),
            reaction=NEARBY_STALL,
        ),
        Flood(
            [Packets("udp", EGRESS_QUIC_LENGTHS, "closed", payload_prefix=QUIC_SHORT_HEADER)],
            replace(CONTENT_SERVERS, count=None, per_source=[]),
            EGRESS_PREFIX,
            multiple=(2, 15),
        ),
        needs_connection=True,
    ),
    Family(
        "five-victims",
        "Five customers get five different vectors within 2 s.",
        MEDIA_BACKGROUND,
        *[
            Flood(
                [packets], sources, victim, multiple=(1.5, 8), onset=FAST_ONSET, delay_s=index / 2
            )
            for index, (packets, sources, victim) in enumerate(
                [
                    (make_segments("SEC", 48, "new", tcp_window=8192), SPOOFED, WEB_HOST),
                    (
                        Packets(
                            "udp",
                            "200-1400",
                            "closed",
                            1,
                            ["length"],
                            src_port=3702,
                            payload_prefix=encode_prefix("<?xml"),
                        ),
                        REFLECTORS,
                        DNS_HOST,
                    ),
                    (
                        Packets("udp", 1400, "new", dst_port=3478, payload_prefix=0xFFFFFFFF),
                        SOCKET_BOTS,
                        MEDIA_HOST,
                    ),
                    (
                        make_segments(
                            "A", 1440, "closed", dst_port="1024-65535", payload_prefix=ANY_PAYLOAD
                        ),
                        BOTS,
                        MINOR_WEB_HOST,
                    ),
                    (Packets(ICMP, "1000-1400", icmp_type=ECHO_REQUEST), BOTS, UNUSED_HOST),
                ]
            )
        ],
    ),
    Family(
        "reset-reflection-near-threshold",
        "Closed ports reflect resets just above the threshold, mostly to a few servers.",
        Flood(
            [
                make_segments(
                    "RA",
                    40,
                    Variants("new", "closed"),
                    src_port=[22, 23, 80, 443, 445, 8080],
                    dst_port=Variants(443, "1024-65535"),
                    tcp_window=0,
                )
            ],
            Sources(Variants(200_000, 20_000), ttl=["44-60", "108-124", "236-248"]),
            WEB_HOST,
            multiple=(1.25, 1.8),
            options={"server_skew": Variants(1.0, 0.7)},
        ),
    ),
    Family(
        "spoofed-resolvers",
        "Queries have the usual resolvers' addresses, but another TTL or one source port.",
        Surge(
            DNS_QUERIES,
            RESOLVERS,
            DNS,
            multiple=(0.3, 1),
            onset=Onset.RAMP,
            delay_s=1,
            reaction=RESOLVER_RETRY,
        ),
        Flood(
            DNS_QUERIES,
            replace(
                RESOLVERS,
                zipf=0.0,
                ttl=Variants("236-248", "44-60", "180-195", "108-124"),
                src_port=Variants("1024-65535", 53, "1024-65535", 31337),
                per_source=[],
            ),
            DNS,
            multiple=(2, 20),
        ),
    ),
    Family(
        "socket-writes-at-tcp-game",
        "Bots with real stacks write one constant buffer without end to a game's TCP port.",
        Traffic(TCP_GAME, PLAYERS, SERVICE_HOST, multiple=(0.3, 1.2), reaction=STALL),
        Flood(
            [
                make_segments(
                    "PA",
                    Variants(1076, 564, 1452, 820),
                    "established",
                    dst_port=25565,
                    tcp_window=[229, 457, 502, 913],
                    payload_prefix=Variants(0, encode_prefix("AAAA"), 0xFFFFFFFF, 0x0F002F09),
                )
            ],
            SOCKET_BOTS,
            SERVICE_HOST,
            multiple=(1.5, 12),
            reaction=BOT_STALL,
        ),
    ),
    Family(
        "game-input-replay",
        "Bots replay a cloud gaming service's input packets, but have no session.",
        Traffic(CLOUD_GAMING, Sources(6000), Destination("service", 2), multiple=(0.3, 1.2)),
        Flood(
            make_udp_session(9002, (CLOUD_GAMING_INPUT, "new", 1, 0x17FEFD00)),
            SOCKET_BOTS,
            Destination("service", 2),
            multiple=(2, 20),
            onset=Variants(Onset.PULSE, Onset.RAMP, Onset.PULSE, Onset.STEP),
        ),
        needs_connection=True,
    ),
]
