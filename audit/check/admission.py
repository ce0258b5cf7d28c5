"""Who is let in."""

from collections import defaultdict
from types import SimpleNamespace as Event

from .frames import HANDSHAKE, INITIAL, RETRY
from .record import NEVER, Record
from .verdict import Verdict

CLOSE_CODES = {"version": 2, "key": 3, "expiry": 4}
UNPROVEN_HANDSHAKES = 256
# Just inside the handshake timeout.
HALF_OPEN_FOR = 9.5
RELOADS = 0.7


def bad_tokens(record: Record, verdict: Verdict) -> None:
    """Courier: a bad hello is closed with its code, and the photo behind it is not stored"""
    deaths = [f for f in record["fault"] if f.node not in record.public]
    for event in record["turned_away"]:
        folder = f"/driver-{event.phone}/"
        stored = any(folder in name for name in record.stored)
        verdict.require(event.reason and not stored, f"a wrong {event.flaw} was let in")
        if not any(fault.since < event.t < fault.t + 10 for fault in deaths):
            expected = f"Application {{ code: {CLOSE_CODES[event.flaw]},"
            # A close that a failing balancer loses is followed by a reset.
            typed = str(event.reason).startswith((expected, "Reset"))
            verdict.require(typed, f"a wrong {event.flaw} got {event.reason}")


def certificates_demanded(record: Record, verdict: Verdict) -> None:
    """Forwarding: once a reload demands certificates, no new session gets in without, resumed or not"""
    for reload in record["certificates_demanded"]:
        for session in record.sessions:
            if record.unwelcome(session):
                opened = record.issued[session.first_id]
                admitted = record.streams[session.stream]["accepted"]
                verdict.in_time(
                    reload.t,
                    opened if admitted else reload.t,
                    RELOADS,
                    f"shutting out {session}",
                )


def reload_closes_what_it_refuses(record: Record, verdict: Verdict) -> None:
    """Forwarding: once a reload demands certificates, the service gets nothing more from a session that has none"""
    for reload in record["certificates_demanded"]:
        for session in record.echoes:
            served = record.streams[session.stream]["served"]
            if served and served[-1].t > reload.since - 1:
                verdict.in_time(reload.t, served[-1].t, RELOADS, f"closing {session}")


def retry_comes_first(record: Record, verdict: Verdict) -> None:
    """Retry: with `backend.always_retry`, no address is sent a handshake before it has had a Retry"""
    retried = set()
    for event in record["down"]:
        kinds = {kind for kind, _ in event.long}
        if RETRY in kinds:
            retried.add(event.outer.partition(":")[0])
        elif HANDSHAKE in kinds:
            verdict.require(
                event.outer.partition(":")[0] in retried,
                f"{event.outer} got no Retry {record.at(event.t)}",
            )


def to_forgers(record: Record) -> list[Event]:
    real = {path.outer for path in record["path"]}
    return [event for event in record["down"] if event.outer not in real]


def forged_handshakes(record: Record) -> dict[tuple[str, int], list[float]]:
    """When each worker began them, in order."""
    wires = {w for e in to_forgers(record) for kind, w in e.long if kind == INITIAL}
    starts = defaultdict(list)
    for wire in sorted(wires, key=record.issued.__getitem__):
        starts[record.meanings[wire][:2]].append(record.issued[wire])
    return starts


def retry_under_load(record: Record, verdict: Verdict) -> None:
    """Retry: a worker begins 256 handshakes with forged addresses in any 9.5 s at most, and turns to Retry"""
    has_retried = any(RETRY in dict(event.long) for event in to_forgers(record))
    verdict.require(has_retried, "no Retry was sent")
    for worker, times in forged_handshakes(record).items():
        for first, extra in zip(times, times[UNPROVEN_HANDSHAKES:], strict=False):
            verdict.require(
                extra - first > HALF_OPEN_FOR,
                f"{worker} began one handshake too many {record.at(extra)}",
            )


def phones_pass_a_flood(record: Record, verdict: Verdict) -> None:
    """Retry: a phone that dials in a flood of forged handshakes is served within four round trips + 200 ms"""
    flood = record["handshakes_flood"][0].t
    dials = [event for event in record["up"] if event.long]
    for session in record.echoes:
        closed = session.first("CONNECTION_CLOSE", up=True)
        later = (e for e in dials if e.phone == session.phone and e.sent > closed)
        if closed > flood and (dial := next(later, None)):
            theirs = (
                e for e in record["accepted"] if int(e.stream[4:8]) == session.phone
            )
            served = next((e.t for e in theirs if e.t > dial.sent), NEVER)
            bound = 4 * record.round_trip(dial.outer) + 0.2
            verdict.in_time(dial.sent, served, bound, f"the session after {session}")
