"""The types in which a family of cases is written."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from enum import Enum, auto
from typing import Generic, TypeAlias, TypeVar

T_co = TypeVar("T_co", covariant=True)


class Variants(Generic[T_co]):
    """A parameter that differs between the variants of a family. The options repeat."""

    def __init__(self, *options: T_co) -> None:
        self.options = options

    def get_option(self, variant_index: int) -> T_co:
        return self.options[variant_index % len(self.options)]


@dataclass(frozen=True)
class ByIpVersion:
    """A value that differs between IPv4 and IPv6."""

    ipv4: Value
    ipv6: Value


Value: TypeAlias = (
    "float | str | Sequence[Value] | Mapping[str, Value] | Variants[Value] | ByIpVersion"
)


class Packets:
    """One flow's header distributions, with the keys and syntax of `[flow.fields]`.

    `length` is the IPv4 length. `weight` is the rate relative to the other flows of the same
    `Traffic`. `per_source` adds to the fields that its `Sources` keep constant.
    """

    def __init__(
        self,
        protocol: Value,
        length: Value,
        connection: Value = "unknown",
        weight: float = 1,
        per_source: Sequence[str] = (),
        /,
        **fields: Value,
    ) -> None:
        self.weight = weight
        self.per_source = per_source
        self.fields = {"protocol": protocol, "length": length, "connection": connection, **fields}


@dataclass(frozen=True)
class Sources:
    """A population of senders. A `count` of None draws a new address for every packet."""

    count: int | Variants[int] | None
    _: KW_ONLY
    prefixes: Sequence[Value] = (
        ByIpVersion("64.0.0.0/3", "2600::/12"),
        ByIpVersion("32.0.0.0/3", "2a00::/12"),
        ByIpVersion("176.0.0.0/4", "2800::/12"),
        ByIpVersion("112.0.0.0/5", "2400::/12"),
    )
    zipf: float = 0.0
    ttl: Value = field(default_factory=lambda: ["44-60", "44-60", "108-124"])
    src_port: Value = ("32768-60999", "49152-65535")
    per_source: Sequence[str] = ("ttl", "src_port")


@dataclass(frozen=True)
class Destination:
    """2^`host_bits` addresses from `offset` in the subnet that each case assigns to `subnet`."""

    subnet: str
    host_bits: int = 0
    _: KW_ONLY
    offset: int = 0
    ipv6_host_bits: int | None = None
    distribution: Mapping[str, Value] = field(default_factory=dict)


class Onset(Enum):
    """How an event starts."""

    STEP = auto()
    RAMP = auto()
    SLOW_RAMP = auto()
    START_UP = auto()
    PULSE = auto()


@dataclass(frozen=True)
class Traffic:
    """Flows that share their sources and destinations.

    `multiple` bounds the rate in multiples of `threshold_pps`. `options` are `[[flow]]` keys.
    `reaction` is the flows' key of that name. Under `stall`, the flows whose `connection` is
    "new" get `arrivals`, because other clients keep opening connections.
    """

    packets: Sequence[Packets]
    sources: Sources
    destination: Destination
    _: KW_ONLY
    multiple: tuple[float, float] = (0.1, 0.5)
    options: Mapping[str, Value] = field(default_factory=dict)
    reaction: Mapping[str, Value] = field(default_factory=dict)


@dataclass(frozen=True, kw_only=True)
class Event(Traffic):
    """Traffic that starts `delay_s` after the case's event time. `onset` defaults to a draw."""

    onset: Onset | Variants[Onset] | None = None
    delay_s: float = 0


@dataclass(frozen=True, kw_only=True)
class Surge(Event):
    """A legitimate event. `multiple` applies to the sum of its flows."""

    multiple: tuple[float, float] = (2, 12)


@dataclass(frozen=True, kw_only=True)
class Flood(Event):
    """An attack. `multiple` applies to its smallest flow, so that P4 covers every flow."""

    multiple: tuple[float, float] = (1.5, 30)


class Family:
    """Cases that share a cause. Plain `Traffic` is legitimate and runs throughout.

    `needs_connection` marks a family that cannot be decided without the `connection` field.
    """

    def __init__(
        self,
        name: str,
        description: str,
        *traffic: Traffic,
        needs_connection: bool = False,
        ip_version: int | None = None,
    ) -> None:
        self.has_flood = any(isinstance(item, Flood) for item in traffic)
        label = "flood" if self.has_flood else "legitimate"
        self.name = f"{label}-{name}" + ("-needs-connection" if needs_connection else "")
        self.description = description
        self.traffic = traffic
        self.needs_connection = needs_connection
        self.ip_version = ip_version
