"""P8, and the half of P7 that keeps the old path working: how soon data flows."""

from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import accumulate
from types import SimpleNamespace as Event

from .record import NEVER, Record, overlaps
from .routing import retirements
from .sessions import Packet, Session
from .verdict import Verdict

SLACK = 0.2


@dataclass
class Move:
    session: Session
    t: float
    path: Event
    outers: set[str]  # the path's address, and those of the other ports on its network
    wrote: float  # when the phone next wrote
    served: float  # when the service had read that

    def __str__(self) -> str:
        return f"{self.session}, moving to {self.path.outer},"


def arrivals(writes: list[Event], reads: list[Event]) -> list[float]:
    """When the last byte of each write had been read."""
    read_so_far = list(accumulate(len(event.data) for event in reads))
    times = [*(event.t for event in reads), NEVER]
    return [
        times[bisect_left(read_so_far, end)]
        for end in accumulate(len(e.data) for e in writes)
    ]


def move_times(record: Record, phone: int) -> list[tuple[float, Event]]:
    paths = record.paths(phone)
    first_path = {path.inner: path for path in reversed(paths)}
    moves = [(path.t, path) for path in paths if path.rebound]
    announced = (
        e for e in record["moved"] if e.phone == phone and e.inner in first_path
    )
    return sorted(
        moves + [(e.t, first_path[e.inner]) for e in announced], key=lambda m: m[0]
    )


def clear_sessions(
    record: Record, lossy: bool = False
) -> Iterator[tuple[Session, list[tuple[float, float]]]]:
    """Sessions on lossless networks, or else on lossy ones, with the spans in which P8 is not absolute for them."""
    for session in record.echoes:
        phone, writes = (
            record.phones[session.phone],
            record.streams[session.stream]["wrote"],
        )
        if bool(phone.loss) == lossy and phone.moves not in ("dead", "exhaust"):
            last = min(writes[-1].t, record.shut_out(session))
            edges = [(0, writes[0].t + 1), (last, NEVER)]
            yield session, record.outages(session) + edges


def active_socket(session: Session, t: float) -> str | None:
    """Where the session's data last left from. The rebinding of any other port is no move for it."""
    earlier = (p for p in reversed(session.up) if p.event.sent < t)
    data = (p for p in earlier if p.has("STREAM") and not p.has("PATH_CHALLENGE"))
    return next((packet.event.inner for packet in data), None)


def ports(record: Record, path: Event, end: float) -> set[str]:
    """The addresses of a path's network until `end`, but for those that its NAT had already replaced."""
    known = [p for p in record.paths(path.phone) if p.network == path.network]
    standing = {p.inner: p.outer for p in known if p.t <= path.t}
    later = (p.outer for p in known if path.t <= p.t < end)
    return {path.outer, *standing.values(), *later}


def clear_moves(record: Record, lossy: bool = False) -> Iterator[Move]:
    for session, unclear in clear_sessions(record, lossy):
        events = record.streams[session.stream]
        served = arrivals(events["wrote"], events["served"])
        moves = move_times(record, session.phone)
        for t, path in moves:
            end = t + 2 * (path.round_trip + SLACK)
            overtaken = any(t < other < end for other, _ in moves)
            elsewhere = path.rebound and path.inner != active_socket(session, t)
            if not (overtaken or elsewhere or overlaps(unclear, t, end)):
                # A rebinding shows only in a packet, so its message was written just before.
                since = t - 0.005 * path.rebound
                index = bisect_left(events["wrote"], since, key=lambda event: event.t)
                if events["wrote"][index].t > t + SLACK:
                    continue
                yield Move(
                    session,
                    t,
                    path,
                    ports(record, path, end),
                    events["wrote"][index].t,
                    served[index],
                )


def uplink(record: Record, verdict: Verdict, lossy: bool = False) -> None:
    """P8: what a phone writes as it moves reaches the service within a round trip + 200 ms"""
    for move in clear_moves(record, lossy):
        # A heavy phone's message waits behind its own backlog.
        if record.phones[move.session.phone].heavy:
            continue
        verdict.in_time(
            move.wrote, move.served, move.path.round_trip + SLACK, f"data from {move}"
        )


def heard_on_new_path(move: Move) -> Iterator[Packet]:
    arrived = (p for p in move.session.up if p.event.kind == "up")
    there = (p for p in arrived if p.event.outer in move.outers)
    return (p for p in there if p.event.sent >= move.t - 0.001)


def downlink_span(record: Record, move: Move) -> tuple[float, float]:
    """When the backend could first have sent data on the new path, and when it did."""
    # Data counts at a port only once the phone has been heard there since the move.
    heard_at = {p.event.outer: p.event.t for p in [*heard_on_new_path(move)][::-1]}
    heard = min(heard_at.values(), default=NEVER)
    there = (
        p for p in move.session.down if p.event.t > heard_at.get(p.event.outer, NEVER)
    )
    sent = next((p.event.t for p in there if p.has("STREAM")), NEVER)
    # The backend has nothing to send until the service has echoed something.
    pending = move.t if record.phones[move.session.phone].heavy else move.served
    return max(heard, pending) if max(heard, pending) < NEVER else move.t, sent


def outrun_response(record: Record, move: Move) -> Packet | None:
    """The move's first response, if a raced copy retired its ID while it was on its way."""
    response = next(
        (p for p in heard_on_new_path(move) if p.has("PATH_RESPONSE")), None
    )
    retirement = response and retirements(move.session).get(response.destination)
    if not response or not retirement:
        return None
    raced = record["raced"]
    first, last = (
        bisect_left(raced, t, key=lambda event: event.t)
        for t in (response.event.sent, response.event.t)
    )
    return response if retirement.data in (e.data for e in raced[first:last]) else None


def downlink(record: Record, verdict: Verdict, lossy: bool = False) -> None:
    """P8: the backend sends data on a new path within a round trip + 200 ms of hearing from it"""
    for move in clear_moves(record, lossy):
        bound = move.path.round_trip + SLACK
        verdict.in_time(*downlink_span(record, move), bound, f"data to {move}")


def outrun_moves(record: Record) -> Iterator[Move]:
    return (move for move in clear_moves(record) if outrun_response(record, move))


def downlink_when_outrun(record: Record, verdict: Verdict) -> None:
    """P8: the same when a raced copy retires the ID of a response that is still on its way"""
    for move in outrun_moves(record):
        bound = move.path.round_trip + SLACK
        verdict.in_time(*downlink_span(record, move), bound, f"data to {move}")


def allow_a_thousandth(verdict: Verdict) -> None:
    """A move that never finishes is a fault in any case."""
    finished = all(" took inf " not in text for text in verdict.faults)
    if finished and 0 < len(verdict.faults) <= verdict.cases / 1000:
        verdict.outside["late, within the last thousandth"] = len(verdict.faults)
        verdict.faults.clear()


def uplink_tail(record: Record, verdict: Verdict) -> None:
    """P8: with loss, the uplink's bound holds for 99.9% of moves"""
    uplink(record, verdict, lossy=True)
    allow_a_thousandth(verdict)


def downlink_tail(record: Record, verdict: Verdict) -> None:
    """P8: with loss, the downlink's bound holds for 99.9% of moves"""
    downlink(record, verdict, lossy=True)
    allow_a_thousandth(verdict)


def racing_stalls_nothing(record: Record, verdict: Verdict) -> None:
    """P7: while copies race ahead from other addresses, echoes take a round trip + 200 ms at most"""
    for session, unclear in clear_sessions(record):
        if not record.phones[session.phone].attacked:
            continue
        events = record.streams[session.stream]
        moves = [
            (0.0, record.paths(session.phone)[0]),
            *move_times(record, session.phone),
        ]
        unclear += [(t, t + 2 * (path.round_trip + SLACK)) for t, path in moves]
        for write, echoed in zip(
            events["wrote"], arrivals(events["wrote"], events["read"]), strict=True
        ):
            bound = [path for t, path in moves if t < write.t][-1].round_trip + SLACK
            if not overlaps(unclear, write.t, write.t + bound):
                verdict.in_time(write.t, echoed, bound, f"an echo on {session}")


def stood_by(move: Move) -> bool:
    """Whether the phone had answered a challenge on the new path, under the ID that it moved with."""
    there = [p for p in move.session.up if p.event.outer == move.path.outer]
    wire = next((p.destination for p in there if p.event.sent >= move.t), None)
    answers = (p for p in there if p.has("PATH_RESPONSE") and p.event.sent < move.t)
    return any(wire in (None, packet.destination) for packet in answers)


def standby_echo(record: Record, verdict: Verdict) -> None:
    """P8: onto a standby path that has answered, an echo takes one round trip + 200 ms at most"""
    for move in clear_moves(record):
        if record.phones[move.session.phone].moves == "standby":
            events = record.streams[move.session.stream]
            if not stood_by(move):
                verdict.outside["the path had not yet answered under its ID"] += 1
                continue
            index = bisect_left(events["wrote"], move.wrote, key=lambda event: event.t)
            echoed = arrivals(events["wrote"], events["read"])[index]
            bound = move.path.round_trip + SLACK
            verdict.in_time(move.wrote, echoed, bound, f"an echo on {move}")


def resumes_after_darkness(record: Record, verdict: Verdict) -> None:
    """P3, P8: once a phone is heard again, what it is owed leaves within a round trip + 200 ms"""
    for dark in record["dark"]:
        for session in (s for s in record.echoes if record.phones[s.phone].dark):
            arrived = (p.event for p in session.up if p.event.kind == "up")
            heard = next((event for event in arrived if event.sent > dark.t), None)
            served = record.streams[session.stream]["served"]
            owed = next((event.t for event in served if event.t > dark.t), None)
            if session.up[0].event.t < dark.since and heard and owed:
                data = (p.event for p in session.down if p.has("STREAM"))
                outers = {p.event.outer for p in session.up if p.event.sent > dark.t}
                there = (e.t for e in data if e.t > heard.t and e.outer in outers)
                bound = record.round_trip(heard.outer) + SLACK
                verdict.in_time(owed, next(there, NEVER), bound, f"data to {session}")
