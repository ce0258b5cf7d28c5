"""Planned restarts."""

from collections import defaultdict
from collections.abc import Iterator
from types import SimpleNamespace as Event

from ..record.plan import DRAIN_SECONDS
from .endings import end_of
from .frames import HANDSHAKE
from .record import NEVER, Record
from .sessions import Session, each
from .verdict import Verdict

# A challenge, the request to move, and a handshake.
ROUND_TRIPS_TO_MOVE = 4
FIRST_PHOTO_STREAM = 8
DRAIN_LIMIT = 120
# An upload advances while each step comes this soon after the last. A photo's step is any new byte.
STANDSTILL = 10
RELAYED_STEP = 16 << 10
# For a signal to reach every worker, and a handshake that is under way to leave.
SIGNALLED = 0.05


def brought(session: Session, first_stream: int) -> Iterator[tuple[float, int]]:
    """When new bytes came on a session's streams, and how many."""
    ends = defaultdict[int, int](int)
    for packet, frame in each(session.up, "STREAM"):
        stream, offset = frame.numbers
        new = offset + len(frame.data) - ends[stream]
        if stream >= first_stream and new > 0:
            ends[stream] += new
            yield packet.event.t, new


def advances_until(pieces: list[tuple[float, int]], step: int, since: float) -> float:
    """When the last bytes came before the first standstill, or 0 if they made no step."""
    last, stepped, owed = 0.0, since, step
    for t, size in pieces:
        if t > stepped + STANDSTILL:
            break
        last, owed = t, owed - size
        if owed <= 0:
            stepped, owed = t, step
    return last if stepped > since else 0.0


def last_upload(record: Record, fault: Event) -> float:
    """Until when an upload advanced on the process that drained, which prolongs a drain."""
    gone, last = record.exit(fault).t, 0.0
    for session in (s for s in record.sessions if fault in record.faults(s)):
        end = min(gone, max((p.event.t for p in session.down), default=0))
        has_photos = record.phones[session.phone].app == "photos"
        first, step = (FIRST_PHOTO_STREAM, 1) if has_photos else (0, RELAYED_STEP)
        pieces = [it for it in brought(session, first) if fault.since < it[0] < end]
        last = max(last, advances_until(pieces, step, fault.since))
    return last


def draining(record: Record, verdict: Verdict) -> None:
    """Draining: a node exits with 0 in time, takes no new session, and our client loses nothing"""
    for fault in (fault for fault in record["fault"] if fault.what == "drain"):
        gone = record.exit(fault)
        verdict.require(
            gone.code == 0, f"{fault.node} drained and exited with {gone.code}"
        )
        grace = max(DRAIN_SECONDS, last_upload(record, fault) - fault.since)
        limit = min(grace, DRAIN_LIMIT) + 1.5
        verdict.in_time(fault.since, gone.t, limit, f"draining {fault.node}")
        unready = record.next_status(fault.node, fault.since, ready=False)
        verdict.in_time(
            fault.since, unready, 0.5, f"unreadiness of draining {fault.node}"
        )
        for session in record.sessions:
            if fault not in record.faults(session):
                continue
            opened = record.issued[session.first_id]
            verdict.in_time(fault.since, opened, 0.5, f"refusing {session} in a drain")
            phone, events = record.phones[session.phone], record.streams[session.stream]
            if end_of(record, session) > fault.since and phone.moves not in (
                "dead",
                "exhaust",
            ):
                # A second session can lie unused, behind a NAT that has rebound, until after the drain.
                begun = any(event.t < gone.t for event in events["wrote"])
                if phone.own and not phone.loss and begun:
                    verdict.require(not events["broke"], f"{session} broke in a drain")
                for event in events["ended"]:
                    typed = event.reason.startswith(("Application { code: 0,", "Reset"))
                    verdict.require(typed, f"{session} was drained with {event.reason}")


def backend_drains(record: Record) -> list[Event]:
    return [
        fault
        for fault in record["fault"]
        if fault.what == "drain" and fault.node not in record.public
    ]


def greetings(record: Record, fault: Event) -> list[float]:
    """When the process that drained began its answer to each handshake."""
    sources = {s for e in record["down"] for kind, s in e.long if kind == HANDSHAKE}
    return [
        record.issued[wire]
        for wire in sources
        if record.meanings[wire].host == fault.node
        and record.issued[wire] < record.exit(fault).t
    ]


def no_session_in_a_drain(record: Record, verdict: Verdict) -> None:
    """Draining: a backend answers no new handshake, even from a balancer that has yet to hear"""
    for fault in backend_drains(record):
        last = max([fault.since, *greetings(record, fault)])
        verdict.in_time(fault.since, last, SIGNALLED, f"shutting {fault.node}")


def reports_draining(record: Record, verdict: Verdict) -> None:
    """Draining: `/ready` says `draining` for as long as any worker serves a session"""
    for fault in backend_drains(record):
        gone = record.exit(fault).t
        said = (e for e in record["status"] if e.node == fault.node)
        other = (e.t for e in said if e.t > fault.since and e.status != "draining")
        sessions = (s for s in record.sessions if fault in record.faults(s))
        served = (p.event.t for s in sessions for p in s.down if p.event.t < gone)
        changed = next(other, gone)
        last = max([changed, *served])
        verdict.in_time(
            changed, last, SIGNALLED, f"{fault.node}'s last packet after draining"
        )


def next_session_first(record: Record, verdict: Verdict) -> None:
    """Draining: our client has its next session before the backend ends the old one"""
    for session in record.sessions:
        fault, phone = record.death(session), record.phones[session.phone]
        if not (fault and fault.what == "drain" and phone.own):
            continue
        if session.first("CONNECTION_CLOSE", up=True) < fault.since:
            continue
        deadline = fault.since + DRAIN_SECONDS
        heard_in_time = any(
            fault.since
            < p.event.sent
            < deadline - ROUND_TRIPS_TO_MOVE * record.round_trip(p.event.outer) - 0.2
            for p in session.up
        )
        if phone.forgotten and not heard_in_time:
            verdict.outside["its NAT forgot it, and it sent nothing in time"] += 1
            continue
        began, closed = (
            session.first("HANDSHAKE_DONE"),
            session.first("CONNECTION_CLOSE"),
        )
        if closed < session.first("CONNECTION_CLOSE", up=True):
            deadline = min(deadline, closed)
        others = (s for s in record.sessions if s.phone == session.phone)
        openings = (other.first("HANDSHAKE_DONE") for other in others)
        opened = min((t for t in openings if t > began), default=NEVER)
        verdict.in_time(
            fault.since, opened, deadline - fault.since, f"replacing {session}"
        )


def attempts(record: Record) -> dict[tuple[int, bytes], list[Session]]:
    """The sessions on which our client began each photo, in order."""
    found = defaultdict(list)
    for session in sorted(record.sessions, key=lambda s: s.up[0].event.t):
        phone = record.phones[session.phone]
        if phone.own and phone.app == "photos":
            headers = {
                frame.data[1 : 1 + frame.data[0]]
                for _, frame in each(session.up, "STREAM")
                if frame.numbers[0] >= FIRST_PHOTO_STREAM
                and frame.numbers[1] == 0
                and frame.data
            }
            for delivery in headers:
                found[session.phone, delivery].append(session)
    return found


def no_photo_restarts(record: Record, verdict: Verdict) -> None:
    """Draining: a photo in flight finishes on its old session"""
    for (_, delivery), (first, *repeats) in attempts(record).items():
        fault = record.death(first)
        if fault and fault.what == "drain":
            verdict.require(not repeats, f"{delivery!r} of {first} was sent again")
