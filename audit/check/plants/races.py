"""Moves that are late because a raced copy retired their ID, or that never carry data."""

from copy import copy

from .. import handover
from ..handover import Move
from ..record import Record
from ..sessions import each
from .tools import caught_by

LATE_BY = 0.018
SPARE = "127.63.0.1:20001"


def hold_data(record: Record, move: Move) -> None:
    """Makes the first data on the new path late."""
    start, _ = handover.downlink_span(record, move)
    sent = start + move.path.round_trip + handover.SLACK + LATE_BY
    for packet, _ in each(move.session.down, "STREAM"):
        if packet.event.outer in move.outers:
            packet.event.t = max(packet.event.t, sent)


@caught_by(handover.downlink)
def no_data_passes_either_way_after_a_rebinding(record: Record) -> None:
    move = next(move for move in handover.clear_moves(record) if move.path.rebound)
    session = move.session
    session.up = [p for p in session.up if p.event.outer not in move.outers]
    session.down = [p for p in session.down if p.event.outer not in move.outers]


def going_on_from_an_earlier_port(record: Record) -> Move:
    """Rewrites a rebinding so that its traffic uses a port opened before it, which is no fault."""

    def in_time(move: Move) -> bool:
        start, sent = handover.downlink_span(record, move)
        return move.t < sent <= start + move.path.round_trip + handover.SLACK

    move = next(
        m for m in handover.clear_moves(record) if m.path.rebound and in_time(m)
    )
    port = copy(move.path)
    port.t, port.rebound, port.inner, port.outer = move.t - 0.1, False, SPARE, SPARE
    record["path"].insert(0, port)
    record.paths(port.phone).insert(0, port)
    for packet in move.session.up + move.session.down:
        if packet.event.outer in move.outers and packet.event.t > move.t:
            packet.event.outer = SPARE
    move = next(m for m in handover.clear_moves(record) if m.path is move.path)
    assert in_time(move)
    return move


@caught_by(handover.downlink)
def data_is_late_at_an_earlier_port(record: Record) -> None:
    hold_data(record, going_on_from_an_earlier_port(record))


@caught_by(handover.downlink)
def data_goes_to_a_port_of_another_network(record: Record) -> None:
    going_on_from_an_earlier_port(record)
    record["path"][0].network = SPARE


@caught_by(handover.downlink)
def data_goes_to_the_address_that_the_nat_replaced(record: Record) -> None:
    move = going_on_from_an_earlier_port(record)
    record["path"][0].inner = move.path.inner


@caught_by(handover.downlink)
def data_goes_to_a_port_that_the_phone_had_left(record: Record) -> None:
    for packet in going_on_from_an_earlier_port(record).session.up:
        if packet.event.outer == SPARE:
            packet.event.outer = ""


@caught_by(handover.downlink_when_outrun)
def outrun_response_is_dropped(record: Record) -> None:
    hold_data(record, next(handover.outrun_moves(record)))
