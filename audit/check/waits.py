"""How long a rotation, or the retiring of a secret, waits: for as long as it must, and no longer."""

from collections.abc import Iterator
from types import SimpleNamespace as Event

from ..record.plan import DEATH_HOLDS_KEYS, IDLE_TIMEOUT, KEYS_KEPT
from . import ids
from .keys import NEWS_SPREADS, rotations
from .record import NEVER, Record
from .routing import serving_since
from .sessions import Session, acknowledgements, each
from .verdict import Verdict

# Frames that loss recovery does not track, and so do not restart the idle timer.
UNTRACKED = {"ACK", "PATH_CHALLENGE", "PATH_RESPONSE"}
PROBE_INTERVAL = 4.1
HEARTBEAT = 0.5


def held(record: Record, session: Session) -> list[ids.Meaning]:
    """The IDs whose retirement the owner never acknowledged."""
    given = each(session.down, "NEW_CONNECTION_ID")
    wires = {frame.numbers[0]: frame.data[:-16] for _, frame in given}
    if session.up:
        wires[0] = session.first_id
    acknowledged = acknowledgements(session.down)
    for packet, frame in each(session.up, "RETIRE_CONNECTION_ID"):
        if packet.number in acknowledged:
            wires.pop(frame.numbers[0], None)
    return [record.meanings[wire] for wire in wires.values()]


def left_behind(record: Record, wait: Event) -> Iterator[Session]:
    """Sessions that hold what a command would drop, whose phones left and whose owners were never told."""
    serving, due = serving_since(record), wait.since + wait.patience
    dropped = sum(t < wait.since for t in rotations(record)) - KEYS_KEPT
    for session in record.sessions + record.unused:
        gone = all(packet.event.sent < due for packet in session.up)
        probed = session.down and session.down[-1].event.t > due - PROBE_INTERVAL
        if not (gone and probed):
            continue
        closes = (p.event for p, _ in each(session.up, "CONNECTION_CLOSE"))
        told = any(
            event.kind == "up" and start < event.t < end
            for event in closes
            for start, end in serving.get(getattr(event, "balancer", ""), [])
        )
        if not told and any(
            m.epoch <= dropped if wait.words == "keys rotate" else m.old_secret
            for m in held(record, session)
        ):
            yield session


def last_heard(session: Session) -> float:
    """A session's first packet answers the end of its handshake."""
    arrivals = (p.event.t for p in session.up if p.event.kind == "up")
    return float(max(arrivals, default=session.down[0].event.t))


def idles_out(session: Session) -> float:
    """The timer starts again at the first packet that asks for an answer (RFC 9000 §10.1)."""
    heard = last_heard(session)
    asked = (
        packet.event.t
        for packet in session.down
        if packet.event.t > heard and {f.name for f in packet.frames} - UNTRACKED
    )
    return next(asked, heard) + IDLE_TIMEOUT


def waits_no_longer(record: Record, verdict: Verdict) -> None:
    """Keys: a change goes through in the story's time, or once a session that was left behind idles out"""
    for wait in record["repeated"]:
        ends = [idles_out(s) + NEWS_SPREADS for s in left_behind(record, wait)]
        if ends:
            verdict.outside["held to the idle timeout of a session left behind"] += 1
        bound = max([wait.patience, *(end - wait.since for end in ends)])
        done = NEVER if wait.code else wait.t
        verdict.in_time(wait.since, done, bound, wait.words)


def idle_session_holds_its_secret(record: Record, verdict: Verdict) -> None:
    """Secret: it is not retired until a silent phone's session has had its 180 s"""
    for wait in (e for e in record["repeated"] if e.words == "keys retire-secret"):
        for session in left_behind(record, wait):
            silence = wait.t - last_heard(session)
            verdict.require(
                silence > IDLE_TIMEOUT, f"{session} was given only {silence:.1f} s"
            )


def death_holds_its_key(record: Record, verdict: Verdict) -> None:
    """Rotation: a dead worker's key is kept for 200 s"""
    times = rotations(record)
    for fault in record["fault"]:
        if fault.what == "kill" and fault.node not in record.public:
            epoch = sum(t < fault.since for t in times)
            for dropped in times[epoch + KEYS_KEPT :][:1]:
                kept = dropped - fault.since
                verdict.require(
                    kept > DEATH_HOLDS_KEYS - HEARTBEAT,
                    f"the key of {fault.node} was kept for only {kept:.1f} s",
                )
