"""What becomes of sessions when every disk is lost, and the epoch with them."""

from .endings import answerable, bereaved, reset_promptly
from .keys import rotations
from .record import Record
from .routing import Choice, routes
from .sessions import Session
from .verdict import Verdict

# For how many epochs ahead a balancer holds keys.
KEYS_AHEAD = 7


def lost_epoch_is_found(record: Record, verdict: Verdict) -> None:
    """Lost disks: once the fleet is ready, an old session's next packet draws a reset within a round trip + 1 s"""
    nodes = [event.node for event in record["survivor"]]
    for session, fault, _ in bereaved(record, verdict, "kill"):
        exited = record.exit(fault).t
        ready = max(record.next_status(node, exited + 0.5, True) for node in nodes)
        if packet := next(answerable(record, session, ready), None):
            reset_promptly(record, verdict, session, packet)


def newcomers(record: Record) -> list[Session]:
    """Sessions that began after the rotations, under a key too old for the fleet's true epoch."""
    times = rotations(record)
    return [
        session
        for session in record.sessions
        if session.up[0].event.t > times[-1]
        and session.owner.epoch < len(times) - KEYS_AHEAD
    ]


def of_newcomers(record: Record) -> Choice:
    chosen = {id(session) for session in newcomers(record)}
    return lambda session, packet, age: id(session) in chosen


def newcomers_are_routed(record: Record, verdict: Verdict) -> None:
    """Lost disks: a session that began under a stale key loses no packet, and moves to the true epoch"""
    routes(record, verdict, of_newcomers(record))
    for session in newcomers(record):
        epoch = record.meanings[session.up[-1].destination].epoch
        verdict.require(
            epoch == len(rotations(record)), f"{session} stayed in epoch {epoch}"
        )
