"""P2 and P3: which sessions end, how, and how soon."""

from collections.abc import Iterator
from itertools import pairwise
from types import SimpleNamespace as Event

from .record import NEVER, Record, overlaps
from .sessions import Session, each
from .verdict import Verdict

# P2's seconds for a silent machine, with our client and with a stock one.
OUR_BOUND, STOCK_BOUND = 15, 25
# The fleet's verdict, and our client's own once another backend serves it.
OWNER_IS_GONE = (["Reset"], ["Superseded"])
KEEP_ALIVE = 20


def end_of(record: Record, session: Session) -> float:
    events = record.streams[session.stream]
    return min(
        (e.t for kind in ("ended", "eof", "broke") for e in events[kind]), default=NEVER
    )


def nothing_hangs(record: Record, verdict: Verdict) -> None:
    """P2: every stream reaches its end or a typed error, and every phone finishes its work"""
    for stream, events in record.streams.items():
        if events["wrote"]:
            verdict.require(events["eof"] or events["broke"], f"{stream} hangs")
    done = {event.phone for event in record["done"]}
    for number, phone in record.phones.items():
        verdict.require(number in done, f"{phone} never finished")


def bereaved(
    record: Record, verdict: Verdict, what: str
) -> Iterator[tuple[Session, Event, float]]:
    """Checks how each session ended that lost its owner, and yields those owed a deadline too."""
    for session in record.echoes:
        phone, events = record.phones[session.phone], record.streams[session.stream]
        fault = next((f for f in record.faults(session) if f.what == what), None)
        ended = end_of(record, session)
        if not fault or ended < fault.since:
            continue
        reasons = [event.reason for event in events["ended"]]
        typed = reasons in OWNER_IS_GONE or (not reasons and events["eof"])
        typed = typed or (
            reasons == ["OutOfIds"] and phone.moves in ("dead", "exhaust")
        )
        verdict.require(typed, f"{session} lost its owner and ended as {reasons}")
        if phone.loss or phone.moves in ("dead", "exhaust"):
            verdict.outside["its network loses packets"] += 1
        elif not events["eof"]:
            yield session, fault, ended


def answerable(record: Record, session: Session, after: float) -> Iterator[Event]:
    """A phone's packets that ask for an answer and reached a running balancer, from an address that it then kept."""
    # A further port is the client's own answer to silence, and excuses nothing.
    paths = [
        p for p in record.paths(session.phone) if p.rebound or p.inner == p.network
    ]
    moves = [e.t for e in [*paths, *record["moved"]] if e.phone == session.phone]
    ended = end_of(record, session)
    asking = (p.event for p in session.up if p.asks_for_an_answer())
    for event in sorted(asking, key=lambda e: e.sent):
        if event.kind != "up" or event.sent <= after:
            continue
        due = min(ended, event.sent + record.round_trip(event.outer) + 1)
        failed = any(
            record.public.get(fault.node) == event.balancer
            and fault.what in ("kill", "vanish")
            and fault.since < due
            and event.t < fault.t
            for fault in record["fault"]
        )
        if not failed and not any(event.sent < move < due for move in moves):
            yield event


def reset_promptly(
    record: Record, verdict: Verdict, session: Session, packet: Event
) -> None:
    bound = record.round_trip(packet.outer) + 1
    verdict.in_time(packet.sent, end_of(record, session), bound, f"closing {session}")


def dead_process(record: Record, verdict: Verdict) -> None:
    """P2: a dead process's sessions are reset within a round trip + 1 s of their next packet that asks for an answer"""
    for session, fault, _ in bereaved(record, verdict, "kill"):
        if packet := next(answerable(record, session, record.exit(fault).t), None):
            reset_promptly(record, verdict, session, packet)


def outvoted(record: Record, loss: Event) -> bool:
    """Whether the balancers that this loss left are no quorum."""
    lost = {
        fault.node
        for fault in record["fault"]
        if fault.what == "vanish" and fault.since < loss.since + 1 < fault.t
    }
    return 2 * len(lost & record.public.keys()) >= len(record.public)


def lost_machine(record: Record, verdict: Verdict) -> None:
    """P2: a silent machine's sessions end within 15 s of sending, or 25 s with a stock client"""
    for session, fault, ended in bereaved(record, verdict, "vanish"):
        if outvoted(record, fault) and not record.phones[session.phone].own:
            verdict.outside["no quorum was left"] += 1
            back = record.next_status(fault.node, fault.t, ready=True)
            if packet := next(answerable(record, session, back), None):
                reset_promptly(record, verdict, session, packet)
            continue
        phone, since = record.phones[session.phone], fault.since
        if phone.own and phone.listens:
            # Such a phone only acknowledges, so it is not sending until it asks for an answer.
            asked = (event.sent for event in answerable(record, session, since))
            since = next(asked, since)
        bound = OUR_BOUND if phone.own else STOCK_BOUND
        verdict.in_time(since, ended, bound, f"closing {session}")


def slow_is_not_dead(record: Record, verdict: Verdict) -> None:
    """P3: only its owner's death ends a session: no pause, cut, darkness, key change, or reload that admits it"""
    for session in record.sessions:
        phone = record.phones[session.phone]
        if (
            phone.app in ("impostor", "lapsing")
            or phone.revoked
            or record.unwelcome(session)
        ):
            continue
        events = record.streams[session.stream]
        errors = [(event.t, event.reason) for event in events["ended"]]
        if (
            record.phones[session.phone].moves == "exhaust"
            and errors[:1]
            and errors[0][1] == "OutOfIds"
        ):
            continue
        errors += [(event.t, event.error) for event in events["broke"]]
        hung_up = session.first("CONNECTION_CLOSE", up=True)
        for packet, frame in each(session.down, "CONNECTION_CLOSE"):
            if packet.event.t < hung_up:
                errors.append((packet.event.t, f"close {frame.numbers} {frame.data!r}"))
        t, error = min(errors, default=(NEVER, ""))
        entitled = t >= record.shut_out(session) or record.death(session, before=t)
        verdict.require(entitled, f"{session} ended {record.at(t)} with {error}")


def survives_darkness(record: Record, verdict: Verdict) -> None:
    """P3: the session that a phone had before it lost coverage carries data afterwards"""
    for dark in record["dark"]:
        for number in (n for n, phone in record.phones.items() if phone.dark):
            streams = (
                record.streams[s.stream] for s in record.echoes if s.phone == number
            )
            resumed = any(
                events["read"]
                and events["read"][0].t < dark.since
                and events["read"][-1].t > dark.t
                for events in streams
            )
            verdict.require(resumed, f"phone {number} read nothing after the darkness")


def no_live_token(record: Record, verdict: Verdict) -> None:
    """Resets: no datagram, to anyone, carries the reset token of an ID that is still good"""
    disclosed = {e.data[-16:]: e.t for e in reversed(record["down"]) if not e.opened}
    for session in record.sessions:
        closed = min(session.first("CONNECTION_CLOSE", up) for up in (True, False))
        # Latest first, by when they were sent: a packet can be recorded after one sent later.
        newest_first = sorted(session.up, key=lambda packet: -packet.event.sent)
        retirements = each(newest_first, "RETIRE_CONNECTION_ID")
        retired = {frame.numbers[0]: packet.event.sent for packet, frame in retirements}
        for _, frame in each(session.down, "NEW_CONNECTION_ID"):
            if t := disclosed.get(frame.data[-16:]):
                spent = min(closed, retired.get(frame.numbers[0], NEVER)) < t
                harmless = spent or record.death(session, before=t)
                verdict.require(
                    harmless, f"a live token of {session} was sent {record.at(t)}"
                )


def outlasts_partitions(record: Record, verdict: Verdict) -> None:
    """P3: a session whose owner was out of some balancer's reach carries data afterwards"""
    for session in record.echoes:
        events = record.streams[session.stream]
        for fault in record.faults(session):
            if events["wrote"][0].t < fault.since:
                resumed = any(e.t > fault.t for e in events["read"] + events["eof"])
                verdict.require(
                    resumed,
                    f"{session} never recovered from a {fault.what} {record.at(fault.since)}",
                )


def keeps_alive(record: Record, verdict: Verdict) -> None:
    """Client: ours sends at least every 20 s"""
    for session in record.sessions:
        if record.phones[session.phone].own:
            times = sorted(packet.event.sent for packet in session.up)
            for before, after in pairwise(times):
                if after - before > KEEP_ALIVE / 2:
                    verdict.in_time(
                        before, after, KEEP_ALIVE + 0.1, f"a ping on {session}"
                    )


def back_off_is_capped(record: Record, verdict: Verdict) -> None:
    """Transport: with data unacknowledged, our client probes every 2 s and a backend every 4 s"""
    for dark in record["dark"]:
        stalls = [
            (fault.since, fault.t + 1)
            for fault in record["fault"]
            if fault.node in record.public and fault.what not in ("split", "mute")
        ]
        for session in record.echoes:
            phone = record.phones[session.phone]
            if not phone.dark or phone.interval > 1:
                continue
            unseen = stalls + [(f.since, f.t + 1) for f in record.faults(session)]
            sent = sorted(packet.event.sent for packet in session.up)
            for before, after in pairwise(t for t in sent if dark.since < t < dark.t):
                verdict.in_time(before, after, 2.1, f"a probe from {session}")
            sent = [
                packet.event.t for packet in session.down if packet.event.t > dark.since
            ]
            for before, after in pairwise(sent):
                if after < dark.t and not overlaps(unseen, before, before + 4.1):
                    verdict.in_time(before, after, 4.1, f"a probe to {session}")
