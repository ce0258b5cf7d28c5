"""The list of plants, and ways to find a place for one."""

from collections.abc import Callable
from types import SimpleNamespace as Event

from ..record import Record
from ..sessions import Packet, Session
from ..suites import home
from ..verdict import Check

Plant = Callable[[Record], None]
PLANTS: list[tuple[str, Check, Plant]] = []


def caught_by(check: Check, story: str = "") -> Callable[[Plant], None]:
    return lambda plant: PLANTS.append((story or home(check), check, plant))


def whole_stream(record: Record) -> dict[str, list[Event]]:
    return next(e for e in record.streams.values() if e["eof"] and len(e["served"]) > 3)


def healthy_session(record: Record) -> Session:
    """The first session that ended cleanly while its owner lived."""
    return next(
        s
        for s in sorted(record.echoes, key=lambda s: s.up[0].event.t)
        if record.streams[s.stream]["eof"] and not record.death(s, s.up[-1].event.t + 1)
    )


def to_forger(record: Record) -> Packet:
    forged = (
        p
        for s in record.sessions
        for p in s.down
        if p.event.outer.startswith("127.128.")
    )
    return next(forged)


def delay(record: Record, kind: str, seconds: float) -> None:
    for event in record[kind]:
        event.t += seconds
