"""Moves that are late because a raced copy retired their ID, or that never carry data."""

from .. import handover
from ..handover import Move
from ..record import Record
from ..sessions import each
from .tools import caught_by

LATE_BY = 0.018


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


@caught_by(handover.downlink_when_outrun)
def outrun_response_is_dropped(record: Record) -> None:
    hold_data(record, next(handover.outrun_moves(record)))
