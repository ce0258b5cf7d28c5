"""P11. It gives no figures, so the audit sets those below."""

from statistics import median
from types import SimpleNamespace as Event

from ..record.plan import FULL_LINK_MBIT, MEMORY_MIB
from .operations import MIB
from .record import NEVER, Record
from .verdict import Verdict

NEAR_THE_PEAK = 0.7
# In bytes a second. Twelve uploaders do not fill the link, so their rate alone would let a halving pass.
HALF_THE_LINK = FULL_LINK_MBIT * 1e6 / 8 / 2
# Seconds from a change of load until it is judged.
ONSET, RELIEF = 5, 3
# The sessions' budget, the store's buffers, and what any backend of the audit may grow by.
MOST_GROWTH = (MEMORY_MIB + 128 + 32) * MIB


def phase(record: Record, name: str) -> Event:
    return next(event for event in record["phase"] if event.name == name)


def during(events: list[Event], span: Event, skip: float) -> list[Event]:
    return [event for event in events if span.since + skip < event.t < span.t]


def work(record: Record, name: str) -> float:
    """Bytes of photos that got receipts, for each second of a phase."""
    span = phase(record, name)
    done = sum(event.size for event in during(record["receipt"], span, ONSET))
    return float(done / (span.t - span.since - ONSET))


def work_stays_near_its_peak(record: Record, verdict: Verdict) -> None:
    """P11: with 500 uploaders on a full link, photos take half of it, and 70% or more of the rate with 12"""
    peak, overloaded = work(record, "peak"), work(record, "throng")
    verdict.require(
        peak > 0 and overloaded >= max(NEAR_THE_PEAK * peak, HALF_THE_LINK),
        f"work went from {peak / 1e6:.2f} to {overloaded / 1e6:.2f} MB/s",
    )


def median_wait(record: Record, kind: str) -> float:
    """Only the part of each wait that lies in the overload counts. Few photos both begin and end in it."""
    span = phase(record, "throng")
    parts = (min(e.t, span.t) - max(e.since, span.since + ONSET) for e in record[kind])
    return float(median([part for part in parts if part > 0] or [NEVER]))


def photos_wait_first(record: Record, verdict: Verdict) -> None:
    """P11: under overload a typical ping waits under a tenth as long as a photo, and 500 ms at most"""
    pings, photos = median_wait(record, "pinged"), median_wait(record, "receipt")
    verdict.require(
        pings < min(photos / 10, 0.5) and photos < NEVER,
        f"pings took {pings:.3f} s, photos {photos:.3f} s",
    )


def sessions_pass_photos(record: Record, verdict: Verdict) -> None:
    """P11: under overload a phone opens, uses and closes a session sooner than a typical photo is stored"""
    dialler = next(n for n, phone in record.phones.items() if phone.lifetime == 0)
    span = phase(record, "throng")
    ends = [e.t for e in during(record["eof"], span, ONSET) if e.phone == dialler]
    each = (span.t - span.since - ONSET) / max(len(ends), 1)
    photos = median_wait(record, "receipt")
    verdict.require(
        each < photos < NEVER, f"sessions took {each:.1f} s, photos {photos:.1f} s"
    )


def overload_ends(record: Record, verdict: Verdict) -> None:
    """P11: from 3 s after the load stops, pings take a round trip + 200 ms, and photos a second"""
    after = phase(record, "after")
    for kind, slack in (("pinged", 0.2), ("receipt", 1)):
        for event in (e for e in record[kind] if e.t > after.since):
            start = max(event.since, after.since + RELIEF)
            bound = record.phones[event.phone].round_trip + slack
            verdict.in_time(start, event.t, bound, f"phone {event.phone}, {kind},")


def memory_is_budgeted(record: Record, verdict: Verdict) -> None:
    """P11: strangers, a greedy driver and a throng offer far more than the budgets, which hold"""
    offered = sum(event.size for event in record["offered"])
    verdict.require(offered > 2 * MOST_GROWTH, f"only {offered} bytes were offered")
    sizes = [e.size for e in record["memory"] if e.node not in record.public]
    growth = max(sizes) - sizes[2]
    verdict.require(growth < MOST_GROWTH, f"the backend grew by {growth // MIB} MiB")
