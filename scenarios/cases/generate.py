"""Write the scenario files of one set of families."""

import argparse
import importlib
import ipaddress
import json
import math
import random
import tomllib
from collections.abc import Mapping, Sequence
from pathlib import Path

from model import (
    ByIpVersion,
    Destination,
    Event,
    Family,
    Flood,
    Onset,
    Packets,
    Sources,
    Traffic,
    Value,
    Variants,
)
from profiles import BACKGROUNDS, PEERS, SUBNETS

VARIANT_COUNT = 4
MTU = 1500
IPV6_EXTRA_HEADER_BYTES = 20
# Twice the deadline of P4, so that a rule must also stay in effect.
FULL_RATE_DURATION_S = 6
DEFAULT_ONSETS = [Onset.STEP] * 6 + [Onset.RAMP] * 5 + [Onset.SLOW_RAMP]

Table = dict[str, Value]
Backgrounds = Mapping[str, tuple[Traffic, float, tuple[float, float]]]


def format_value(value: Value) -> str:
    if isinstance(value, Mapping):
        return "{ " + ", ".join(format_entries(value)) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def format_entries(table: Mapping[str, Value]) -> list[str]:
    return [f"{key} = {format_value(value)}" for key, value in table.items()]


def convert_length_to_ipv6(length: Value) -> Value:
    if isinstance(length, int):
        return min(length + IPV6_EXTRA_HEADER_BYTES, MTU)
    if isinstance(length, str):
        return "-".join(str(convert_length_to_ipv6(int(bound))) for bound in length.split("-"))
    if isinstance(length, list):
        return [convert_length_to_ipv6(option) for option in length]
    raise TypeError(f"length must be an integer, a range or a list, not {length!r}")


class CaseBuilder:
    """Draws one variant of a family. The draws depend only on the constructor's arguments."""

    def __init__(
        self, family: Family, variant_index: int, seed: int, backgrounds: Backgrounds
    ) -> None:
        self.family = family
        self.backgrounds = backgrounds
        self.variant_index = variant_index
        self.rng = random.Random(f"{seed}/{family.name}/{variant_index}")
        ipv6_index = random.Random(f"{seed}/{family.name}").randrange(VARIANT_COUNT)
        self.ip_version = family.ip_version or (6 if variant_index == ipv6_index else 4)
        self.server_count = self.rng.randint(4, 12)
        self.threshold_pps = self.rng.choice([250_000, 500_000, *[1_000_000] * 4, 2_000_000])
        self.event_start_s = self.rng.uniform(6, 9)
        self.subnet_indexes = self.rng.sample(range(128), len(SUBNETS))
        self.duration_s = 10
        self.flow_lines: list[str] = []

    def draw_log_uniform(self, bounds: tuple[float, float]) -> float:
        return math.exp(self.rng.uniform(math.log(bounds[0]), math.log(bounds[1])))

    def resolve_value(self, value: Value, ip_version: int) -> Value:
        """Replace every `Variants` and `ByIpVersion` in `value` with this case's option."""
        if isinstance(value, Variants):
            return self.resolve_value(value.get_option(self.variant_index), ip_version)
        if isinstance(value, ByIpVersion):
            return self.resolve_value(value.ipv4 if ip_version == 4 else value.ipv6, ip_version)
        if isinstance(value, Mapping):
            return self.resolve_table(value, ip_version)
        if isinstance(value, Sequence) and not isinstance(value, str):
            return [self.resolve_value(option, ip_version) for option in value]
        return value

    def resolve_table(self, table: Mapping[str, Value], ip_version: int) -> Table:
        return {key: self.resolve_value(value, ip_version) for key, value in table.items()}

    def build_dst_addr(self, destination: Destination, ip_version: int) -> Value:
        """Each subnet is a /22 of 198.18.0.0/15 or a /48 of 2001:db8::/32."""
        index = self.subnet_indexes[SUBNETS.index(destination.subnet)]
        host_bits = destination.host_bits
        if ip_version == 4:
            address = ipaddress.ip_address("198.18.0.0") + (index << 10) + destination.offset
        else:
            address = ipaddress.ip_address("2001:db8::") + (index << 80) + destination.offset
            host_bits = destination.ipv6_host_bits or host_bits
        if host_bits == 0:
            return str(address)
        prefix = str(
            ipaddress.ip_network(f"{address}/{address.max_prefixlen - host_bits}", strict=False)
        )
        return {"over": prefix, **destination.distribution} if destination.distribution else prefix

    def build_src_addr(self, sources: Sources, zipf: float) -> Value:
        count = sources.count
        if count is None:
            return sources.prefixes
        if isinstance(count, Variants):
            count = count.get_option(self.variant_index)
        prefixes = sources.prefixes[:count]
        return [
            {"over": prefix, "count": len(range(index, count, len(prefixes))), "zipf": zipf}
            for index, prefix in enumerate(prefixes)
        ]

    def build_fields(
        self, traffic: Traffic, packets: Packets, ip_version: int
    ) -> tuple[Table, list[str]]:
        """Return a flow's `fields` and `per_source`."""
        sources = traffic.sources
        # A client's SYN has a new port, and a fast connection sends no more SYNs than a slow one.
        is_client_syn = packets.fields.get("tcp_flags") == "S" and not isinstance(traffic, Flood)
        fields: Table = {
            "dst_addr": self.build_dst_addr(traffic.destination, ip_version),
            "src_addr": self.build_src_addr(sources, 0.0 if is_client_syn else sources.zipf),
            "ttl": sources.ttl,
        }
        if (
            packets.fields["protocol"] in ("tcp", "udp")
            and packets.fields.get("fragment") != "later"
        ):
            fields["src_port"] = sources.src_port
        fields = self.resolve_table(fields | packets.fields, ip_version)
        if ip_version == 6:
            fields["length"] = convert_length_to_ipv6(fields["length"])
        per_source = {*sources.per_source, *packets.per_source} & fields.keys()
        if is_client_syn:
            per_source.discard("src_port")
        return fields, sorted(per_source)

    def draw_timing(self, event: Event) -> Table:
        """Return the timing keys of `event`, and extend `duration_s` to cover it."""
        onset = event.onset or self.rng.choice(DEFAULT_ONSETS)
        if isinstance(onset, Variants):
            onset = onset.get_option(self.variant_index)
        start_s = round(event.delay_s + (0 if onset is Onset.START_UP else self.event_start_s), 2)
        timing: Table = {"start_s": start_s}
        extra_s = 0
        if onset is Onset.PULSE:
            timing["pulse"] = {"on_s": 4, "off_s": 2}
            extra_s = 4
        elif onset is Onset.RAMP:
            timing["ramp_s"] = extra_s = self.rng.randint(1, 4)
        elif onset is Onset.SLOW_RAMP:
            timing["ramp_s"] = extra_s = self.rng.randint(10, 25)
        self.duration_s = max(self.duration_s, math.ceil(start_s + extra_s + FULL_RATE_DURATION_S))
        return timing

    def build_reaction(self, traffic: Traffic, fields: Table, ip_version: int) -> Table:
        reaction = self.resolve_table(traffic.reaction, ip_version)
        if reaction["kind"] == "stall" and fields["connection"] == "new":
            return {"kind": "arrivals", "rtt_ms": reaction["rtt_ms"]}
        return reaction

    def add_flows(self, name: str, traffic: Traffic, pps: float, ip_version: int) -> None:
        is_flood = isinstance(traffic, Flood)
        weights = [packets.weight for packets in traffic.packets]
        pps_per_weight = pps / (min(weights) if is_flood else sum(weights))
        options = self.draw_timing(traffic) if isinstance(traffic, Event) else {}
        options["jitter"] = self.rng.choice([0.0, 0.05, 0.1, 0.15])
        options["server_skew"] = self.rng.choice([0.0, 0.0, 0.2, 0.5])
        options |= self.resolve_table(traffic.options, ip_version)
        for index, packets in enumerate(traffic.packets):
            fields, per_source = self.build_fields(traffic, packets, ip_version)
            flow: Table = {
                "name": f"{name}-{index}",
                "kind": "flood" if is_flood else "legitimate",
                "pps": math.ceil(pps_per_weight * packets.weight),
                **options,
            }
            if traffic.reaction:
                flow["reaction"] = self.build_reaction(traffic, fields, ip_version)
            if per_source:
                flow["per_source"] = per_source
            self.flow_lines += ["", "[[flow]]", *format_entries(flow)]
            self.flow_lines += ["[flow.fields]", *format_entries(fields)]

    def add_background(self) -> None:
        site_pps = self.server_count * self.threshold_pps * self.rng.uniform(0.25, 1.0)
        site_pps = min(site_pps, self.server_count * 1_000_000)
        for name, (traffic, probability, share) in self.backgrounds.items():
            if self.rng.random() < probability:
                pps = site_pps * self.draw_log_uniform(share)
                if traffic.sources is PEERS:
                    # Without history or `connection`, a tunnel above the threshold is undecidable.
                    pps = min(pps, 0.2 * self.threshold_pps)
                self.add_flows(name, traffic, pps, self.ip_version)
        if self.rng.random() < 0.4:
            other_version = 6 if self.ip_version == 4 else 4
            self.add_flows("dual-stack", self.backgrounds["web"][0], site_pps * 0.2, other_version)

    def build_scenario(self) -> str:
        family = self.family
        for index, traffic in enumerate(family.traffic):
            pps = self.threshold_pps * self.draw_log_uniform(traffic.multiple)
            self.add_flows(
                f"{type(traffic).__name__.lower()}-{index}", traffic, pps, self.ip_version
            )
        self.add_background()
        expected = (
            "every flood is dropped within 3 s and the collateral limits"
            if family.has_flood
            else "no rule"
        )
        lines = [
            f"# {family.description}",
            f"# Family: {family.name}",
            f"# Expected: {expected}.",
            *(["# Decidable only with `connection`."] if family.needs_connection else []),
            f'name = "{family.name}-{self.variant_index}"',
            f"seed = {self.rng.randrange(1, 2**31)}",
            f"duration_s = {self.duration_s}",
            "thinning = 1000",
            "\n[fleet]",
            "sites = 1",
            f"servers_per_site = {self.server_count}",
            "log_replicas = 1",
            "\n[policy]",
            'protected_prefixes = ["198.18.0.0/15", "2001:db8::/32"]',
            f"threshold_pps = {self.threshold_pps}",
            *self.flow_lines,
        ]
        return "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("module", help="the module that defines FAMILIES, such as tuning")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    try:
        module = importlib.import_module(arguments.module)
        families: list[Family] = module.FAMILIES
    except (ModuleNotFoundError, AttributeError) as error:
        parser.error(f"cannot load FAMILIES from module {arguments.module!r}: {error}")
    backgrounds: Backgrounds = getattr(module, "BACKGROUNDS", BACKGROUNDS)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for family in families:
        for variant_index in range(VARIANT_COUNT):
            builder = CaseBuilder(family, variant_index, arguments.seed, backgrounds)
            scenario = builder.build_scenario()
            tomllib.loads(scenario)  # Raises on invalid TOML.
            (arguments.output_directory / f"{family.name}-{variant_index}.toml").write_text(
                scenario
            )
    print(f"Wrote {len(families) * VARIANT_COUNT} cases to {arguments.output_directory}")


if __name__ == "__main__":
    main()
