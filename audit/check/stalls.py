"""P11: a stall is no overload, and whatever it set off ends with it."""

from collections.abc import Iterator
from statistics import fmean
from types import SimpleNamespace as Event

from .overload import during
from .record import Record
from .sessions import each
from .verdict import Verdict

# P11 gives no figure. This is two heartbeats.
CALMS_DOWN = 1.0
MOST_LOADED = 0.1


def lulls(record: Record) -> Iterator[tuple[Event, float]]:
    """Each stall that a backend had time to get over, and when the next began."""
    for stall in (e for e in record["stall"] if e.node not in record.public):
        felt = (stall.node, *record.public)
        later = (e for e in record["stall"] if e.node in felt and e.t > stall.t)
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


def starved_is_not_loaded(record: Record, verdict: Verdict) -> None:
    """P11: while such stalls follow closely, it calls itself busy or full a tenth of the time at most"""
    for node in {event.node for event in record["load"]}:
        samples = (
            e for span in record["phase"] for e in during(record["load"], span, 0)
        )
        share = fmean(event.level != 0 for event in samples if event.node == node)
        verdict.require(share <= MOST_LOADED, f"{node} did so {share:.0%} of the time")
