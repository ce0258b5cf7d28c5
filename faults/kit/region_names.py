"""Two regions, as docs/regions.md describes them: one fleet, with a public address in each."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from faults.kit.delay import Delay
from faults.kit.long_link import LongLink
from rig.fleet import ECHO, Fleet, Node, addresses, setting, wait_ready

EAST, WEST, NAME = "127.0.5.1", "127.0.5.2", "fleet.test:443"
APART = 0.08


@dataclass
class Region:
    fleet: Fleet
    balancer: Node
    backends: list[Node]
    bridges: list[Node]

    @property
    def ca(self) -> Path:
        return self.fleet.ca

    @property
    def nodes(self) -> list[Node]:
        return [self.balancer, *self.backends, *self.bridges]


def add_region(
    fleet: Fleet,
    name: str,
    listen: str,
    bridge: str | None = None,
    program: Path = ECHO,
    settings: Sequence[str] = (),
) -> Region:
    """A balancer, a backend and perhaps a bridge, which are yet to start."""
    own = setting(f"node.region={name}", *settings)
    balancer = fleet.balancer(*own, listen=listen)
    region = Region(fleet, balancer, [fleet.backend(*own, program=program)], [])
    if bridge:
        region.bridges.append(fleet.bridge(*own))
        region.bridges[0].set_option("--listen", bridge)
    return region


def start_apart(east: Region, west: Region) -> LongLink:
    link = LongLink(addresses(east.nodes), addresses(west.nodes), APART)
    wait_ready(*[it.start() for it in east.fleet.nodes])
    return link


def one_fleet(
    listens: Sequence[str], bridges: Sequence[str | None] = (None, None), **how: Any
) -> tuple[Region, Region]:
    fleet = Fleet(seeds=2)
    east, west = (
        add_region(fleet, name, listen, bridge, **how)
        for name, listen, bridge in zip(("east", "west"), listens, bridges)
    )
    start_apart(east, west)
    return east, west


def with_bridges() -> tuple[Region, Region]:
    """Each region has a bridge on its own public address."""
    publics = f"{EAST}:443", f"{WEST}:443"
    return one_fleet(publics, publics)


def two_regions(rtt: float, **how: Any) -> tuple[list[Region], list[Delay]]:
    regions = one_fleet(("127.0.9.1:4433", "127.0.9.2:4433"), **how)
    ways = [
        Delay((ip, 443), (f"127.0.9.{n}", 4433), rtt)
        for n, ip in enumerate([EAST, WEST], 1)
    ]
    return list(regions), ways
