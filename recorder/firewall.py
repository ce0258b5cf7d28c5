"""Cuts between the machines of a site, made at the switch. The store and the dispatcher's NATS server are at the switch itself."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager

from recorder.members import Member
from rig.process import run

TABLES = itertools.count()
BOTH_WAYS = ("out", "in")


def ports(members: Iterable[Member]) -> str:
    """The switch's ports stay the same when a node gets a new address."""
    return "{" + ",".join(f'"f-{it.name}"' for it in members) + "}"


def between(
    near: Iterable[Member],
    far: Iterable[Member],
    ways: Sequence[str] = BOTH_WAYS,
    loss: int = 100,
) -> list[tuple[str, str]]:
    here, there = ports(near), ports(far)
    chance = f"numgen random mod 100 < {loss}" if loss < 100 else ""
    ends = {"out": (here, there), "in": (there, here)}
    return [
        ("forward", "ether type ip iifname {} oifname {} ".format(*ends[it]) + chance)
        for it in ways
    ]


def from_the_switch(near: Sequence[Member], port: int = 0) -> list[tuple[str, str]]:
    """TCP to one of the switch's own ports, or to any."""
    inward, outward = (
        f"tcp {end}port {port}" if port else "meta l4proto tcp" for end in "ds"
    )
    return [
        ("input", f"iifname {ports(near)} {inward}"),
        ("output", f"oifname {ports(near)} {outward}"),
    ]


@contextmanager
def dropping(rules: Iterable[tuple[str, str]]) -> Iterator[None]:
    """Each rule is a hook and a match."""
    table = f"bridge cut{next(TABLES)}"
    chains = (
        f"chain c{n} {{ type filter hook {hook} priority 0; {match} drop; }};"
        for n, (hook, match) in enumerate(rules)
    )
    run("nft", f"table {table} {{ {' '.join(chains)} }}")
    yield
    run("nft", f"delete table {table}")
