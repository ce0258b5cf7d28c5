"""Moves that are late because a raced copy retired their ID, and cases just outside the last release's exemption."""

from bisect import insort
from collections.abc import Iterator
from copy import copy
from dataclasses import replace
from types import SimpleNamespace as Event

from .. import handover
from ..frames import Frame
from ..handover import Move
from ..record import Record
from ..sessions import Packet, each
from ..verdict import judge
from .tools import caught_by

# As in the run that showed the race.
LATE_BY = 0.018
RETIREMENT = b"a planted retirement"


def hold_data(record: Record, move: Move, late_by: float = LATE_BY) -> float:
    """Makes the first data on the new path late, and says when it now leaves."""
    start, _ = handover.downlink_span(record, move)
    sent: float = start + move.path.round_trip + handover.SLACK + late_by
    for packet, _ in each(move.session.down, "STREAM"):
        if packet.event.outer == move.path.outer:
            packet.event.t = max(packet.event.t, sent)
    return sent


@caught_by(handover.downlink_when_outrun)
def outrun_response_is_dropped(record: Record) -> None:
    hold_data(record, next(handover.outrun_moves(record)))


def responses(record: Record) -> Iterator[tuple[Move, Packet]]:
    for move in handover.clear_moves(record):
        phone = record.phones[move.session.phone]
        if phone.released and phone.moves in ("lose", "migrate"):
            heard = each(handover.heard_on_new_path(move), "PATH_RESPONSE")
            yield from [(move, packet) for packet, _ in heard][:1]


def exempt_race(record: Record) -> tuple[Move, float]:
    """Writes in the last release's miss, which must be set aside. Each plant then changes one fact."""
    faults = judge(handover.downlink, record).faults
    move, response = next(responses(record))
    given = each(move.session.down, "NEW_CONNECTION_ID")
    numbers = (f.numbers[0] for _, f in given if f.data[:-16] == response.destination)
    retire = Frame("RETIRE_CONNECTION_ID", [next(numbers, 0)])
    event = copy(response.event)
    event.t, event.data = event.t + 0.001, RETIREMENT
    for packet in move.session.up:
        packet.frames = [frame for frame in packet.frames if frame != retire]
    place = move.session.up.index(response) + 1
    move.session.up.insert(place, Packet(event, 0, b"the next ID", [retire]))
    insort(record["raced"], Event(t=event.sent, data=event.data), key=lambda e: e.t)
    sent = hold_data(record, move)
    for start in record["started"]:
        if start.t < sent:
            start.binary = record["started"][0].binary
    if not set(judge(handover.downlink, record).faults) <= set(faults):
        raise IndexError("the race was not set aside, so the plant would show nothing")
    return move, sent


def upgrade(record: Record, node: str, t: float) -> None:
    first = next(event for event in record["started"] if event.node == node)
    record["started"].append(Event(**vars(first) | {"t": t, "binary": "audited"}))


@caught_by(handover.downlink, "upgrade")
def same_miss_on_an_audited_backend(record: Record) -> None:
    move, _ = exempt_race(record)
    upgrade(record, move.session.owner.host, move.t)


@caught_by(handover.downlink, "upgrade")
def same_miss_as_a_balancer_is_upgraded(record: Record) -> None:
    _, sent = exempt_race(record)
    upgrade(record, next(iter(record.public)), sent - 0.001)


@caught_by(handover.downlink, "upgrade")
def same_miss_by_an_audited_phone(record: Record) -> None:
    phone = exempt_race(record)[0].session.phone
    record.phones[phone] = replace(record.phones[phone], released=False)


@caught_by(handover.downlink, "upgrade")
def same_miss_with_no_race(record: Record) -> None:
    exempt_race(record)
    record["raced"][:] = [e for e in record["raced"] if e.data != RETIREMENT]


@caught_by(handover.downlink, "upgrade")
def release_is_late_under_the_next_id_too(record: Record) -> None:
    move, _ = exempt_race(record)
    hold_data(record, move, move.path.round_trip + handover.SLACK)
