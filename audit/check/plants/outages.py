"""Faults in how a fleet bears stalls, and outages of its store and of NATS."""

from types import SimpleNamespace as Event

from .. import brownouts, dispatch, stalls
from ..frames import Frame
from ..record import Record, overlaps
from ..sessions import Packet, Session
from .tools import caught_by


def tell(session: Session, t: float, frame: Frame) -> None:
    session.down.append(Packet(Event(t=t), 0, b"", [frame]))


@caught_by(brownouts.sessions_outlive_shared_outages)
def slow_store_drains_a_backend(record: Record) -> None:
    first = min(record.sessions, key=lambda session: session.up[0].event.t)
    tell(first, record["outage"][0].since + 0.1, Frame("DRAIN"))


@caught_by(brownouts.pings_outlive_shared_outages)
def ping_waits_for_the_store(record: Record) -> None:
    pings = (e for e in record["pinged"] if record.phones[e.phone].dispatched)
    ping = next(e for e in pings if e.since > record["outage"][0].since)
    ping.t = ping.since + brownouts.PING + 0.01


@caught_by(brownouts.lone_outage_hands_phones_over)
def cut_backend_keeps_a_phone(record: Record) -> None:
    fault = next(fault for fault in record["fault"] if fault.service == "store")
    session = brownouts.stranded(record, fault)[0]
    session.down = [packet for packet in session.down if packet.event.t < fault.since]


@caught_by(brownouts.lone_outage_hands_phones_over)
def updates_do_not_follow_a_phone(record: Record) -> None:
    for event in record["pushed"]:
        if event.t > record["fault"][0].since:
            event.result = "unknown"


@caught_by(dispatch.roll_call_is_whole)
def roll_call_loses_a_page(record: Record) -> None:
    trouble = dispatch.troubled(record)
    calm = (e for e in record["roll_call"] if not overlaps(trouble, e.since, e.t))
    next(calm).pages.pop()


@caught_by(dispatch.roll_call_is_whole)
def roll_call_never_counts(record: Record) -> None:
    for call in record["roll_call"]:
        for page in call.pages:
            page["backends"] = None


@caught_by(stalls.stalls_leave_no_load)
def backend_stays_full(record: Record) -> None:
    for event in record["load"]:
        event.level = 2


@caught_by(stalls.stalls_leave_no_load)
def phones_are_still_told_of_a_load(record: Record) -> None:
    for stall, until in stalls.lulls(record):
        session = next(s for s in record.sessions if s.owner.host == stall.node)
        tell(session, until - 0.001, Frame("LOAD", [1]))


@caught_by(stalls.starved_is_not_loaded)
def stalls_are_taken_for_a_queue(record: Record) -> None:
    for event in record["load"][::3]:
        event.level = 1
