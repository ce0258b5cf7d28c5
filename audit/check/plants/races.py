"""Moves that are late because a raced copy retired their ID."""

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


@caught_by(handover.downlink_when_outrun)
def outrun_response_is_dropped(record: Record) -> None:
    hold_data(record, next(handover.outrun_moves(record)))
