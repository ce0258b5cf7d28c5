"""P4: balancers route what they take."""

from collections.abc import Callable, Iterator
from types import SimpleNamespace as Event
from typing import NamedTuple

from ..record.layout import public_port, text
from .frames import WATCH_LENGTH
from .record import NEVER, Record, overlaps
from .sessions import Packet, Session, acknowledgements, each
from .verdict import Verdict

# For how long a balancer may lose packets, by the way in which its link to the worker broke.
RELAY_FOUND = {"both": 0.75, "out": 0.75, "in": 1.0}
RELAY_LEFT = 0.3
# After this, not even a late machine excuses a loss.
RELAY_OVERDUE = 1.5
# A node that has stalled sheds no queue that is shorter.
QUEUE_KEPT = 0.4
HEARTBEAT = 0.2
RETIRED_ID_LASTS = 1.0
# How far apart two packets can arrive, by different balancers, and still change places.
OVERTAKING = 0.05
# Picks packets to judge. The number is the age of the packet's balancer.
Choice = Callable[[Session, Packet, float], bool]


class Search(NamedTuple):
    cause: Event
    bound: float


def serving_since(record: Record) -> dict[str, list[tuple[float, float]]]:
    """For each public address, the spans from its balancer's saying ready to its next fault."""
    spans: dict[str, list[tuple[float, float]]] = {}
    for event in record["status"]:
        if event.status == "ready" and event.node in record.public:
            faults = (
                f
                for f in record["fault"]
                if f.node == event.node and f.since > event.t and f.what != "mute"
            )
            # A draining balancer goes on forwarding for 2 s.
            ends = (fault.since + 1.5 * (fault.what == "drain") for fault in faults)
            until = min(ends, default=NEVER)
            spans.setdefault(record.public[event.node], []).append(
                (event.t, until - 0.3)
            )
    return spans


def retirements(session: Session) -> dict[bytes, Event]:
    """The first datagram to bring each ID's retirement to a balancer."""
    given = each(session.down, "NEW_CONNECTION_ID")
    wires = {0: session.up[0].destination} | {
        f.numbers[0]: f.data[:-16] for _, f in given
    }
    arrived = (packet for packet in reversed(session.up) if packet.event.kind == "up")
    return {
        wires[f.numbers[0]]: p.event for p, f in each(arrived, "RETIRE_CONNECTION_ID")
    }


def relay_search(record: Record, session: Session, event: Event) -> Search | None:
    """The search for a relay that a packet may have met at its balancer."""
    searches = []
    for cut in record.faults(session):
        if cut.what == "sever" and record.public[cut.peer] == event.balancer:
            searches.append(Search(cut, RELAY_FOUND[cut.ways]))
            searches += [
                Search(fault, RELAY_LEFT)
                for fault in record["fault"]
                if fault.node in record.public
                and fault.what in ("kill", "pause", "cut", "vanish")
                and cut.since < fault.since < cut.t + RELAY_OVERDUE
            ]
    met = (s for s in searches if -OVERTAKING < event.t - s.cause.since < RELAY_OVERDUE)
    return max(met, key=lambda search: search.cause.began + search.bound, default=None)


def overtaken(event: Event, retirement: Event | None) -> bool:
    """Whether a packet's ID may have been forgotten by the time that it reached the owner."""
    if retirement is None or retirement is event:
        return False
    return bool(retirement.t + RETIRED_ID_LASTS < event.t + OVERTAKING)


def is_doubted(record: Record, session: Session, event: Event) -> bool:
    """Whether it came from an unproven address and drew a doubt, before the first heartbeat after its owner's silence."""
    silences = (f for f in record.faults(session) if f.what in ("pause", "cut"))
    if not any(f.since < event.t < f.t + HEARTBEAT for f in silences):
        return False
    answers = (p.event for p, _ in each(session.up, "PATH_RESPONSE"))
    proofs = [session.up[0].event, *(e for e in answers if e.t < event.t)]
    unread = (e for e in record["down"] if e.outer == event.outer and not e.opened)
    # What answers a watch is no longer than that.
    replies = (e for e in unread if len(e.data) > WATCH_LENGTH)
    return all(proof.outer != event.outer for proof in proofs) and any(
        0 <= reply.t - event.t < OVERTAKING for reply in replies
    )


def owed_packets(
    record: Record, verdict: Verdict
) -> Iterator[tuple[Session, Packet, float, bool]]:
    """Each packet that a serving balancer took for a running owner: that balancer's age, and
    whether the owner acknowledged the packet."""
    serving = serving_since(record)
    for session in record.sessions:
        phone = record.phones[session.phone]
        if not session.down:
            continue
        acknowledged, retired = acknowledgements(session.down), retirements(session)
        faults = record.faults(session)
        failing = [
            (f.since - 1, NEVER if f.what in ("kill", "vanish") else f.t)
            for f in faults
            if f.what not in ("sever", "drain", "mute")
        ]
        failing += [(record.exit(f).t - 1, NEVER) for f in faults if f.what == "drain"]
        death = record.death(session)
        # A session that outlived a long silence is owed its packets like any other.
        if death and session.down[-1].event.t < death.t + 1:
            failing += [(death.since - 1, NEVER)] * (death.what in ("pause", "cut"))
        closes = (session.first("CONNECTION_CLOSE", up) for up in (True, False))
        over, last = min(*closes, session.up[-1].event.t), max(acknowledged, default=0)
        hung_up = (p.event for p, _ in each(session.up, "CONNECTION_CLOSE"))
        closed = min((e.t for e in hung_up if e.kind == "up"), default=NEVER)
        for packet in session.up:
            event = packet.event
            if event.kind != "up" or not packet.has("STREAM"):
                continue
            ages = [event.t - a for a, b in serving[event.balancer] if a < event.t < b]
            # The first flight may arrive before the keys that open it.
            settled = event.t > session.down[0].event.t and not event.long
            if not ages or not settled or overlaps(failing, event.t, event.t):
                continue
            if packet.number in acknowledged:
                yield session, packet, min(ages), True
            elif event.t > (
                over - 1 if packet.number > last or phone.straggles else closed
            ):
                verdict.outside["sent in its session's last second"] += 1
            elif overtaken(event, retired.get(packet.destination)):
                verdict.outside["its ID was retired"] += 1
            elif is_doubted(record, session, event):
                verdict.outside["its address was new, and its owner doubted"] += 1
            else:
                yield session, packet, min(ages), False


def routes(record: Record, verdict: Verdict, chosen: Choice) -> None:
    tunnels = {public: node for node, public in record.public.items()}
    for session, packet, age, arrived in owed_packets(record, verdict):
        event = packet.event
        if not chosen(session, packet, age):
            continue
        loss = f"{event.balancer} lost packet {packet.number} of {session} {record.at(event.t)}"
        hosts = event.balancer, tunnels[event.balancer], session.owner.host
        if arrived:
            verdict.cases += 1
        elif search := relay_search(record, session, event):
            what = f"{loss}: finding a relay after the {search.cause.what}"
            verdict.in_time(search.cause.began, event.t, search.bound, what)
        elif (
            record.overflowed(event.t, event.t, hosts)
            and record.lateness(event.t - 1, event.t + 0.5) >= QUEUE_KEPT
        ):
            verdict.excused.append(f"{loss}, while a stalled socket overflowed")
        else:
            verdict.require(False, loss)


def any_balancer_routes(record: Record, verdict: Verdict) -> None:
    """P4: the owner acknowledges every packet that a ready balancer took, once it has any relay it needs"""
    routes(record, verdict, lambda session, packet, age: True)


def fresh_balancer_routes(record: Record, verdict: Verdict) -> None:
    """P4: the same in a balancer's first second after a restart, or after missing rotations"""
    routes(record, verdict, lambda session, packet, age: age < 1)


def meets_search(record: Record, *bounds: float) -> Choice:
    def chosen(session: Session, packet: Packet, age: float) -> bool:
        search = relay_search(record, session, packet.event)
        return search is not None and search.bound in bounds

    return chosen


def relay_is_found(record: Record, verdict: Verdict) -> None:
    """P4: a balancer relays within 750 ms of a cut from the owner, or 1 s of one only towards it"""
    routes(record, verdict, meets_search(record, *RELAY_FOUND.values()))


def failed_relay_is_left(record: Record, verdict: Verdict) -> None:
    """P4: a balancer whose relay fails has another within 300 ms"""
    routes(record, verdict, meets_search(record, RELAY_LEFT))


def meets_waking(record: Record) -> Choice:
    return lambda session, packet, age: any(
        fault.what == "pause" and 0 < packet.event.t - fault.t < 1
        for fault in record.faults(session)
    )


def waking_loses_nothing(record: Record, verdict: Verdict) -> None:
    """Pauses: a worker acknowledges every packet of its first second awake"""
    routes(record, verdict, meets_waking(record))


def follows_retirement(record: Record) -> Choice:
    retired = {k: v for s in record.sessions for k, v in retirements(s).items()}
    return lambda session, packet, age: (
        packet.destination in retired and retired[packet.destination].t < packet.event.t
    )


def retired_id_lingers(record: Record, verdict: Verdict) -> None:
    """IDs: a packet that its ID's retirement overtook by under 1 s is acknowledged"""
    routes(record, verdict, follows_retirement(record))


def no_backend_answers_until(record: Record, start: Event) -> float:
    """When a balancer's wait for a backend could end, if it had no other balancer to learn from."""
    ongoing = [f for f in record["fault"] if f.since < start.t <= f.t]
    killed = {f.node for f in ongoing if f.what == "kill"}
    killed |= {
        f.node for f in record["fault"] if f.what == "kill" and abs(f.t - start.t) < 0.2
    }
    silent = {f.node: f.t for f in ongoing if f.what in ("pause", "cut")}
    backends = {event.node for event in record["started"] if not event.public}
    if start.public and killed >= record.public.keys() and silent.keys() >= backends:
        return float(min(silent[node] for node in backends))
    return float(start.t)


def unready_without_a_backend(record: Record, verdict: Verdict) -> None:
    """P4: balancers that all restart are not ready until a backend answers"""
    for start in record["started"]:
        if (until := no_backend_answers_until(record, start)) > start.t:
            ready = record.next_status(start.node, start.t, ready=True)
            # Lifting a cut takes a moment, and the fault's end is noted after it.
            verdict.require(
                ready > until - 0.2,
                f"{start.node} was ready {record.at(ready)}, with no backend heard",
            )


def replies_take_their_way(record: Record, verdict: Verdict) -> None:
    """Replies: each comes from a public address, and through a balancer only without direct return"""
    # A wildcard balancer that stands in for another sends from that one's address and its own port.
    names = record.public.values()
    publics = {
        text((name, public_port(other)))
        for name in names
        for other in (names if record.layout.ipv6 else [name])
    }
    for event in record["down"]:
        verdict.require(event.source in publics, f"a reply came from {event.source}")
    count = record["replies_tunnelled"][0].count
    verdict.require(
        (count == 0) == record.layout.direct, f"balancers were given {count} replies"
    )


def isolated_is_unready(record: Record, verdict: Verdict) -> None:
    """P4: a balancer that is cut off stops being ready after 3 s, and stays so"""
    for fault in record["fault"]:
        if fault.what == "cut" and fault.node in record.public:
            unready = record.next_status(fault.node, fault.since, ready=False)
            verdict.in_time(fault.since, unready, 3.7, f"withdrawing {fault.node}")
            back = record.next_status(fault.node, unready, ready=True)
            verdict.require(back > fault.t - 1, f"{fault.node} was ready while cut off")


def lacking_a_secret_is_unready(record: Record, verdict: Verdict) -> None:
    """P4: a balancer is not ready while phones use IDs under a secret that it lacks"""
    for start in (event for event in record["started"] if event.old_secret):
        ready = record.next_status(start.node, start.t, ready=True)
        until = min(
            f.since
            for f in record["fault"]
            if f.node == start.node and f.since > start.t
        )
        for session in record.sessions:
            sent = (p for p in session.up if ready < p.event.sent < until)
            lost = [p for p in sent if not record.meanings[p.destination].old_secret]
            verdict.require(
                not lost,
                f"{start.node} was ready {record.at(ready)} without the secret of {session}",
            )
