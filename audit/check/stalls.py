"""P11: a stall is no overload, and whatever it set off ends with it."""

from collections.abc import Iterator
from types import SimpleNamespace as Event

from .record import Record
from .sessions import each
from .verdict import Verdict

# P11 gives no figure. This is two heartbeats.
CALMS_DOWN = 1.0


def lulls(record: Record) -> Iterator[tuple[Event, float]]:
    """Each stall that its node had time to get over, and when the next began."""
    for stall in record["stall"]:
        later = (e for e in record["stall"] if e.node == stall.node and e.t > stall.t)
        until = next((event.since for event in later), record["load"][-1].t)
        if until > stall.t + CALMS_DOWN:
            yield stall, until


def alarms(record: Record, node: str) -> list[float]:
    """When a backend said that it was busy or full, to an operator or to a phone."""
    times = [event.t for event in record["load"] if event.node == node and event.level]
    for session in (s for s in record.sessions if s.owner.host == node):
        told = each(session.down, "LOAD")
        times += [packet.event.t for packet, frame in told if frame.numbers[0]]
    return times


def stalls_leave_no_load(record: Record, verdict: Verdict) -> None:
    """P11: a second after a stall of 50 to 300 ms, a lightly loaded backend is neither busy nor full"""
    said = {node: alarms(record, node) for node in {e.node for e in record["stall"]}}
    for stall, until in lulls(record):
        last = max([stall.t, *(t for t in said[stall.node] if t < until)])
        verdict.in_time(stall.t, last, CALMS_DOWN, f"calming {stall.node}")
