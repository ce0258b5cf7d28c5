"""Two regions, as docs/deployment.md describes them: a secret and an address each, and one certificate."""

import shutil
from typing import Any

from faults.kit.delay import Delay
from rig.fleet import Fleet, wait_ready

EAST, WEST, NAME = "127.0.5.1", "127.0.5.2", "fleet.test:443"


def files() -> tuple[Fleet, Fleet]:
    east, west = Fleet(), Fleet(name="west")
    for file in "token.key", "server.pem", "server.key", "ca.pem":
        shutil.copy(east.home / file, west.home)
    return east, west


def with_bridges() -> tuple[Fleet, Fleet]:
    """Each region has a bridge on its own public address."""
    regions = files()
    for fleet, ip in zip(regions, [EAST, WEST]):
        bridge = fleet.start(1, 1, shared=f"{ip}:443").bridge()
        bridge.set_option("--listen", f"{ip}:443")
        wait_ready(bridge.start())
    return regions


def two_regions(rtt: float, **how: Any) -> tuple[list[Fleet], list[Delay]]:
    east, west = files()
    east.start(1, 1, shared="127.0.9.1:4433", **how)
    west.start(1, 1, shared="127.0.9.2:4433", **how)
    ways = [
        Delay((ip, 443), (f"127.0.9.{n}", 4433), rtt)
        for n, ip in enumerate([EAST, WEST], 1)
    ]
    return [east, west], ways
