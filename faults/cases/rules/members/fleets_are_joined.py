"""Two fleets of the last release become one, by the steps of docs/regions.md."""

import shutil
import signal
import time
import tomllib
from pathlib import Path

from faults.kit.long_link import LongLink
from faults.kit.region_names import APART
from rig import config
from rig.case import case, expect, until
from rig.fleet import ECHO, Fleet, Node, addresses, drain, setting, wait_ready
from rig.process import HOMING, release, run
from rig.stock import Stock, public, served_since

OLD, OLD_ECHO = release("cf46680e"), release("cf46680e", "examples/own_handler")
QUICK = setting("balancer.drain=200ms", "backend.drain=200ms")


def add_balancer(fleet: Fleet, n: int, program: Path) -> Node:
    words = "balancer", "--listen", f"127.0.9.{n}:4433", *QUICK
    return Node(fleet.home, f"balancer{n}", f"127.0.0.{n}:4434", program, *words)


def old_fleet(name: str, numbers: tuple[int, int], network: str) -> Fleet:
    seeds = [f"127.0.0.{n}:4434" for n in numbers]
    fleet = Fleet(seeds, name, network=f"{network}.0/24", program=OLD)
    config.put(fleet.config, "fleet.quorum", 2)
    fleet.balancers = [add_balancer(fleet, n, OLD) for n in numbers]
    for n in 1, 2:
        names = f"{name}-backend{n}", f"{network}.{n}:5000"
        fleet.backends.append(Node(fleet.home, *names, OLD_ECHO, "backend", *QUICK))
    wait_ready(*[it.start() for it in fleet.nodes])
    return fleet


def expect_status(fleet: Fleet, when: str, *programs: Path) -> str:
    """Each program's `status` must succeed within 5 s."""
    told = []
    for program in programs:
        argv = program, "status", "--config", fleet.balancers[0].config

        def succeeds(argv: tuple[Path | str, ...] = argv) -> bool:
            told.append(run(*argv, check=False))
            return not told[-1].returncode

        expect(until(succeeds, 5, 0.2), f"{when}, `status` says {told[-1]}")
    return told[-1].stdout


def expect_echoes(phones: list[Stock], when: str) -> None:
    now = time.monotonic()
    until(lambda: served_since(now, phones) == len(phones), 10)
    expect(served_since(now, phones) == len(phones), f"{when}, a phone is not served")


def serve(fleet: Fleet, balancer: int, when: str) -> list[Stock]:
    phones = [Stock(fleet, public(balancer)) for _ in range(4)]
    expect_echoes(phones, when)
    return phones


def restart(fleet: Fleet, node: Node, first: int, *programs: Path) -> None:
    """The other balancer's phones must outlive a balancer's restart, and each balancer must take new ones afterwards."""
    when = f"after a restart of {node.name}"
    phones = []
    if node in fleet.balancers:
        phones = serve(
            fleet,
            first + 1 - fleet.balancers.index(node),
            f"before {node.name} restarts",
        )
    drain(node)
    node.argv[0] = HOMING if node in fleet.balancers else ECHO
    wait_ready(node.start())
    expect_echoes(phones, when)
    expect_status(fleet, when, *programs)
    for phone in phones + serve(fleet, first, when) + serve(fleet, first + 1, when):
        phone.ended = time.monotonic()


@case()
def fleets_are_joined_by_the_manual(control: bool) -> None:
    """The east upgrades its balancers first, and the west its backends. The control ends after that upgrade."""
    east = old_fleet("east", (1, 2), "127.0.1")
    west = old_fleet("west", (3, 4), "127.0.3")
    LongLink(addresses(east.nodes), addresses(west.nodes), APART)
    for node in east.nodes:
        restart(east, node, 1, OLD, HOMING)
    for node in reversed(west.nodes):
        restart(west, node, 3, OLD, HOMING)
    if control:
        return

    for node in east.nodes:
        config.put(node.config, "fleet.backend_network", "127.0.0.0/22")
        config.put(node.config, "node.region", "east")
        restart(east, node, 1, HOMING)
    stayers = serve(east, 1, "before the west joins")

    drain(*west.backends)
    drain(*west.balancers)
    for node in east.nodes:
        config.put(node.config, "fleet.quorum", 3)
        node.signal(signal.SIGHUP)
    third = add_balancer(east, 5, HOMING)
    table = tomllib.loads(east.balancers[0].config.read_text())["fleet"]
    for node in *west.nodes, third:
        shutil.rmtree(node.state, ignore_errors=True)
        for file in "fleet.secret", "server.pem", "server.key":
            shutil.copy(east.home / file, node.folder)
        for key, value in table.items():
            config.put(node.config, f"fleet.{key}", value)
        config.put(node.config, "node.region", "third" if node is third else "west")
    wait_ready(*[it.start() for it in (*west.balancers, third)])
    wait_ready(*[it.start() for it in west.backends])
    time.sleep(1)
    listed = expect_status(east, "in the joined fleet", HOMING)
    unlisted = [
        it.name for it in (*east.nodes, *west.nodes, third) if f"{it.ip}:" not in listed
    ]
    expect(not unlisted, f"`status` lacks {unlisted}")

    expect_echoes(stayers, "after the west has joined")
    serve(east, 3, "in the joined west")
    held = sum(it.metric("homing_sessions ") for it in west.backends)
    expect(held == 4, f"the west's backends have {held:.0f} of its 4 sessions")
    for phone in stayers:
        phone.address = public(3)
    time.sleep(0.5)
    expect_echoes(stayers, "at the other region's address")
