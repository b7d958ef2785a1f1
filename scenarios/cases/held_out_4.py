"""The fourth set of families that was withheld from tuning. Its senders react to drops."""

from dataclasses import replace

import profiles
from held_out_4_floods import FLOOD_FAMILIES
from held_out_4_legitimate import LEGITIMATE_FAMILIES
from held_out_4_profiles import RESOLVER_RETRY, STALL, TUNNEL_STALL

# Real-time media and path MTU messages ignore drops.
BACKGROUND_REACTIONS = {
    "web": STALL,
    "quic": STALL,
    "dns": RESOLVER_RETRY,
    "wireguard": TUNNEL_STALL,
    "esp": TUNNEL_STALL,
    "gre": TUNNEL_STALL,
    "media": {},
    "origin": STALL,
    "path-mtu": {},
}
BACKGROUNDS = {
    name: (replace(traffic, reaction=BACKGROUND_REACTIONS[name]), probability, share)
    for name, (traffic, probability, share) in profiles.BACKGROUNDS.items()
}

FAMILIES = LEGITIMATE_FAMILIES + FLOOD_FAMILIES
