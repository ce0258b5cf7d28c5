"""Sessions outlive an outage of the store or of NATS, unless it is their backend's alone."""

from types import SimpleNamespace as Event

from .record import NEVER, Record
from .sessions import Session
from .store import conflicts
from .verdict import Verdict

PING = 0.5
# Phones that ping under one name take turns, and the others' pings then wait for this long.
TURN = 1
# For a backend to find NATS again, and pass on the pings that waited.
RECONNECTS = 2
# A backend without NATS waits 10 s. It must then hear that the others have it, and ask each phone.
WITHOUT_NATS = 10 + 3


def sent_away(session: Session) -> float:
    """When the backend first asked a session to move, or closed it unasked."""
    closed = session.first("CONNECTION_CLOSE")
    unasked = closed < session.first("CONNECTION_CLOSE", up=True)
    asked = min(session.first("DRAIN"), session.first("DRAIN_NOTICE"))
    return min(asked, closed if unasked else NEVER)


def shared_outages(record: Record) -> tuple[float, float]:
    return record["outage"][0].since, record["fault"][0].since


def sessions_outlive_shared_outages(record: Record, verdict: Verdict) -> None:
    """P3: while the store or NATS is slow or flaps for every backend, none sends a phone away"""
    _, end = shared_outages(record)
    for session in (s for s in record.sessions if s.up[0].event.t < end):
        t = sent_away(session)
        begun = [f"{e.service} {e.what}" for e in record["outage"] if e.since < t]
        verdict.require(
            t >= end, f"{session} was sent away {record.at(t)}, after {begun[-1:]}"
        )


def meets_a_namesake(record: Record, ping: Event) -> bool:
    """Whether another phone of that name had a ping waiting, and so may have been given a turn."""
    driver = record.phones[ping.phone].driver
    return any(
        ping.since - TURN < other.t and other.since < ping.t
        for other in record["pinged"]
        if other.phone != ping.phone and record.phones[other.phone].driver == driver
    )


def pings_outlive_shared_outages(record: Record, verdict: Verdict) -> None:
    """Store, dispatch: a ping takes 500 ms at most while the store fails, and is confirmed soon after NATS is back"""
    start, end = shared_outages(record)
    for ping in (event for event in record["pinged"] if start < event.since < end):
        answered = NEVER if ping.error else ping.t
        turn = TURN * meets_a_namesake(record, ping)
        due = [ping.since + PING] + [
            outage.t + RECONNECTS
            for outage in record["outage"]
            if outage.service == "nats"
            and outage.since - PING - turn < ping.since
            and ping.since < outage.t + RECONNECTS
        ]
        verdict.in_time(
            ping.since, answered, max(due) + turn - ping.since, f"ping {ping.text}"
        )


def stranded(record: Record, fault: Event) -> list[Session]:
    """The sessions of dispatched drivers that a backend held when it lost a service."""
    return [
        session
        for session in record.sessions
        if session.owner.host == fault.node
        and record.phones[session.phone].dispatched
        and session.up[0].event.t < fault.since < sent_away(session)
        and fault.since < session.first("CONNECTION_CLOSE", up=True)
    ]


def lone_outage_hands_phones_over(record: Record, verdict: Verdict) -> None:
    """Store, dispatch: a backend that alone loses either sends its phones to others, which serve them"""
    reads = [event for event in record["pushed"] if event.result == "read"]
    served = {"store": record["receipt"] + conflicts(record), "nats": reads}
    for fault in record["fault"]:
        sessions = stranded(record, fault)
        verdict.require(sessions, f"{fault.node} had no driver to hand over")
        for session in sessions:
            bound = WITHOUT_NATS if fault.service == "nats" else fault.t - fault.since
            asked = sent_away(session)
            verdict.in_time(fault.since, asked, bound, f"sending {session} away")
            ours = (e for e in served[fault.service] if e.phone == session.phone)
            verdict.require(
                any(asked < event.t < fault.t for event in ours),
                f"the phone of {session} had no {fault.service} until it was mended",
            )
