"""The families of `held_out_4` that must get no rule."""

from dataclasses import replace

from held_out_4_profiles import (
    BURST,
    CLOUD_GAMING,
    CONTENT_SERVERS,
    DNS_OVER_QUIC,
    DRIFT,
    EGRESS_DOWNLOADS,
    EGRESS_PREFIX,
    EMBEDDED_HTTPS,
    FIX_ORDERS,
    FLOW_EXPORTS,
    GAME_FLEET,
    GAME_UPDATES,
    GIT_FETCHES,
    IP_IN_IP,
    L2TP,
    LOAD_BALANCERS,
    NEARBY_STALL,
    OPENVPN,
    PLAYERS,
    POST_QUANTUM_REQUESTS,
    QUIC_CACHE_FILL,
    RECORDED_CALLS,
    RESOLVER_RETRY,
    SHORT_LIVED_CLIENTS,
    SPEED_TESTS,
    STALL,
    TRACKER_REQUESTS,
    TUNNEL_STALL,
    make_reaction,
    make_segments,
)
from model import ByIpVersion, Destination, Family, Onset, Sources, Surge, Traffic, Variants
from profiles import (
    DNS,
    DNS_QUERIES,
    EVERY_ONSET,
    FAST_ONSET,
    HTTPS,
    MINOR_WEB_HOST,
    NEW_CLIENTS,
    PEERS,
    QUIC,
    SERVICE_HOST,
    SUBSCRIBERS,
    SYN_WINDOWS,
    UNUSED_HOST,
    WEB_HOST,
    make_tcp_session,
)

ACCESS_CONCENTRATORS = replace(PEERS, count=Variants(60, 20, 200, 36), src_port=1701)
BUILD_RUNNERS = Sources(
    Variants(4000, 12_000, 1500, 7000),
    prefixes=[
        ByIpVersion("20.40.0.0/13", "2603:1030::/32"),
        ByIpVersion("4.148.0.0/14", "2603:1020::/32"),
    ],
    zipf=0.3,
    ttl="44-52",
    src_port="1024-65535",
    per_source=["ttl"],
)
EMBEDDED_DEVICES = Sources(
    Variants(300_000, 800_000),
    ttl=Variants("236-248", "44-60"),
    src_port="49152-65535",
    per_source=["ttl"],
)
EXPORTERS = Sources(Variants(900, 250, 2500, 500), zipf=0.6, ttl=["54-62", "245-253"])
PARENT_CACHES = Sources(
    Variants(12, 40, 6, 24),
    prefixes=[ByIpVersion("151.101.40.0/23", "2a04:4e42:40::/48")],
    ttl="55-58",
    per_source=["ttl"],
)
RESOLVER_FARM = Sources(
    Variants(500, 2000, 120, 1000),
    prefixes=[
        ByIpVersion("172.253.0.0/20", "2607:f8b0:4004::/48"),
        ByIpVersion("74.125.176.0/20", "2a00:1450:400c::/48"),
    ],
    zipf=0.2,
    ttl=Variants("56-60", "106-110"),
    src_port="32768-65535",
    per_source=["ttl"],
)
SATELLITE_USERS = Sources(
    Variants(20_000, 6000, 50_000, 12_000),
    prefixes=[ByIpVersion("99.196.0.0/15", "2001:5b0::/32")],
    zipf=0.5,
    ttl="50-52",
    src_port="1024-65535",
    per_source=["ttl"],
)
SESSION_BORDER_CONTROLLERS = Sources(
    Variants(30, 120, 12, 60), zipf=0.5, src_port="16384-32767", per_source=["ttl"]
)
TRADERS = Sources(Variants(1500, 4000, 600, 2500), zipf=0.7)

# Clients repeat a request after 15 s, so new clients sustain the rate.
TRACKER_REACTION = make_reaction("arrivals", [20, 250], rate=0.7)
CONCENTRATOR_STALL = TUNNEL_STALL | {"rtt_ms": [15, 90]}

LEGITIMATE_FAMILIES = [
    Family(
        "post-quantum-handshakes",
        "A campaign brings short connections, whose ClientHellos each take two packets.",
        Surge(
            POST_QUANTUM_REQUESTS,
            replace(NEW_CLIENTS, per_source=["ttl"]),
            MINOR_WEB_HOST,
            multiple=(4, 10),
            reaction=STALL,
        ),
    ),
    Family(
        "tracker-announces",
        "Another BitTorrent tracker fails, and its clients announce to an existing UDP tracker.",
        Traffic(
            TRACKER_REQUESTS,
            Sources(900_000, zipf=0.3),
            SERVICE_HOST,
            multiple=(0.2, 0.7),
            reaction=TRACKER_REACTION,
        ),
        Surge(
            TRACKER_REQUESTS,
            Sources(2_500_000, zipf=0.3),
            SERVICE_HOST,
            multiple=(2, 5),
            reaction=TRACKER_REACTION,
        ),
    ),
    Family(
        "flow-export-burst",
        "Known routers export far more IPFIX and sFlow records. The collector never replies.",
        Traffic(FLOW_EXPORTS, EXPORTERS, SERVICE_HOST, multiple=(0.2, 0.6)),
        Surge(FLOW_EXPORTS, EXPORTERS, SERVICE_HOST, multiple=(1.5, 4), options=BURST),
    ),
    Family(
        "openvpn-failover",
        "An OpenVPN gateway takes over the clients of a failed one.",
        Traffic(OPENVPN, SUBSCRIBERS, SERVICE_HOST, multiple=(0.3, 0.9), reaction=TUNNEL_STALL),
        Surge(
            OPENVPN,
            Sources(Variants(45_000, 18_000), zipf=0.6),
            SERVICE_HOST,
            multiple=(2, 6),
            onset=FAST_ONSET,
            reaction=TUNNEL_STALL,
        ),
    ),
    Family(
        "cloud-gaming-release",
        "A release multiplies the controller input and video feedback of a cloud gaming service.",
        Traffic(CLOUD_GAMING, Sources(4000), Destination("service", 2), multiple=(0.2, 0.8)),
        Surge(CLOUD_GAMING, PLAYERS, Destination("service", 2), multiple=(3, 8)),
    ),
    Family(
        "l2tp-subscribers-return",
        "Broadband subscribers reconnect through the L2TP tunnels of known access concentrators.",
        Traffic(L2TP, ACCESS_CONCENTRATORS, SERVICE_HOST, reaction=CONCENTRATOR_STALL),
        Surge(
            L2TP,
            ACCESS_CONCENTRATORS,
            SERVICE_HOST,
            multiple=(2, 6),
            options=DRIFT,
            reaction=CONCENTRATOR_STALL,
        ),
    ),
    Family(
        "upload-speed-tests",
        "Users test their upload speed after an outage, so most packets are full-size segments.",
        Traffic(SPEED_TESTS, Sources(150, zipf=0.5), SERVICE_HOST, reaction=NEARBY_STALL),
        Surge(
            SPEED_TESTS,
            Sources(Variants(2500, 800, 6000, 1500), zipf=0.5),
            SERVICE_HOST,
            multiple=(2, 7),
            reaction=NEARBY_STALL,
        ),
        needs_connection=True,
    ),
    Family(
        "dns-over-quic-rollout",
        "An application release enables DNS over QUIC at a resolver that served only DNS over TLS.",
        Traffic(
            make_tcp_session(853, bulk_weight=0, data_length=[204, 204, 332, "76-600"]),
            SHORT_LIVED_CLIENTS,
            SERVICE_HOST,
            reaction=STALL,
        ),
        Surge(
            DNS_OVER_QUIC,
            NEW_CLIENTS,
            SERVICE_HOST,
            multiple=(2, 6),
            onset=EVERY_ONSET,
            reaction=STALL,
        ),
    ),
    Family(
        "resolver-farm-shift",
        "A known public resolver moves more users to its nearby servers, whose caches are cold.",
        Traffic(DNS_QUERIES, RESOLVER_FARM, DNS, multiple=(0.1, 0.4), reaction=RESOLVER_RETRY),
        Surge(DNS_QUERIES, RESOLVER_FARM, DNS, multiple=(1.5, 4), reaction=RESOLVER_RETRY),
    ),
    Family(
        "market-open",
        "A market opens, and known traders send bursts of plaintext FIX orders on open sessions.",
        Traffic(FIX_ORDERS, TRADERS, SERVICE_HOST, multiple=(0.05, 0.3), reaction=NEARBY_STALL),
        Surge(
            FIX_ORDERS,
            TRADERS,
            SERVICE_HOST,
            multiple=(2, 5),
            onset=Onset.STEP,
            options=BURST,
            reaction=NEARBY_STALL,
        ),
    ),
    Family(
        "scheduled-builds",
        "Build runners in one cloud fetch repositories over SSH at the start of the hour.",
        Traffic(GIT_FETCHES, SUBSCRIBERS, SERVICE_HOST, reaction=STALL),
        Surge(
            GIT_FETCHES,
            BUILD_RUNNERS,
            SERVICE_HOST,
            multiple=(2, 7),
            onset=FAST_ONSET,
            reaction=NEARBY_STALL,
        ),
    ),
    Family(
        "goal-notifications",
        "Each notification of a match brings a pulse of clients to an API and to an image host.",
        Surge(
            make_tcp_session(ack_weight=40, handshake_weight=7, bulk_weight=1),
            NEW_CLIENTS,
            MINOR_WEB_HOST,
            multiple=(2, 5),
            onset=Onset.PULSE,
            reaction=STALL,
        ),
        Surge(
            HTTPS + QUIC,
            NEW_CLIENTS,
            Destination("web", offset=412),
            multiple=(2, 5),
            onset=Onset.PULSE,
            delay_s=0.4,
            reaction=STALL,
        ),
    ),
    Family(
        "load-balancer-encapsulation",
        "A crowd arrives through known load balancers, which forward its packets as IP in IP.",
        Traffic(IP_IN_IP, LOAD_BALANCERS, SERVICE_HOST, multiple=(0.2, 0.6), reaction=STALL),
        Surge(
            IP_IN_IP, LOAD_BALANCERS, SERVICE_HOST, multiple=(2, 6), reaction=STALL | {"rate": 0.1}
        ),
    ),
    Family(
        "satellite-gateway-shift",
        "Rain moves a satellite network's users to a nearby gateway. A round trip takes 0.6 s.",
        Surge(
            HTTPS + QUIC,
            SATELLITE_USERS,
            WEB_HOST,
            multiple=(2, 6),
            onset=FAST_ONSET,
            reaction=make_reaction("stall", [580, 720]),
        ),
    ),
    Family(
        "embedded-update-checks",
        "Microcontrollers with one small TCP stack check for firmware at the same hour.",
        Surge(
            EMBEDDED_HTTPS,
            EMBEDDED_DEVICES,
            Destination("web", offset=700),
            multiple=(2, 8),
            reaction=STALL | {"timeout_ms": 1500},
        ),
    ),
    Family(
        "call-recording",
        "Contact centers start to copy their calls to a new recorder, as one-way RTP streams.",
        Surge(
            RECORDED_CALLS,
            SESSION_BORDER_CONTROLLERS,
            UNUSED_HOST,
            multiple=(1.5, 3),
            onset=EVERY_ONSET,
            options={"sessions": {"count": 8000, "duration_s": 180}},
        ),
        needs_connection=True,
    ),
    Family(
        "vpn-egress-downloads",
        "A VPN service's users watch a final, so content servers send more to its whole prefix.",
        Traffic(
            EGRESS_DOWNLOADS,
            CONTENT_SERVERS,
            EGRESS_PREFIX,
            multiple=(0.4, 1.5),
            reaction=NEARBY_STALL,
        ),
        Surge(
            EGRESS_DOWNLOADS,
            CONTENT_SERVERS,
            EGRESS_PREFIX,
            multiple=(3, 8),
            options=DRIFT,
            reaction=NEARBY_STALL,
        ),
    ),
    Family(
        "overloaded-login",
        "A crowd overflows a login service's accept queue, so a fifth of its packets are SYNs.",
        Surge(
            [
                *make_tcp_session(ack_weight=44, data_weight=28, bulk_weight=2, handshake_weight=6),
                make_segments("S", [52, 60, 64], "new", 14, tcp_window=SYN_WINDOWS),
            ],
            NEW_CLIENTS,
            MINOR_WEB_HOST,
            multiple=(3, 6),
            onset=FAST_ONSET,
            reaction=STALL,
        ),
    ),
    Family(
        "quic-cache-fill",
        "A few parent caches push a new release to the site over long QUIC connections.",
        Surge(
            QUIC_CACHE_FILL,
            PARENT_CACHES,
            Destination("service", 2),
            multiple=(2, 5),
            onset=FAST_ONSET,
            options={"sessions": {"count": Variants(200, 1200), "zipf": 0.3}},
            reaction=STALL,
        ),
        needs_connection=True,
    ),
    Family(
        "game-fleet-expansion",
        "A tournament starts game servers on new addresses, with one port for each match.",
        Traffic(GAME_UPDATES, Sources(8000), GAME_FLEET),
        Surge(GAME_UPDATES, PLAYERS, Destination("service", 5, offset=128), multiple=(2, 6)),
        needs_connection=True,
    ),
]
