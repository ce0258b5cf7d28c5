"""P4: balancers route what they take."""

from collections.abc import Iterator
from types import SimpleNamespace as Event

from .record import NEVER, Record, overlaps
from .sessions import Packet, Session, acknowledgements, each
from .verdict import Verdict

# A balancer looks for a relay after 1.2 s of silence, and has to ask.
RELAY_SETUP = 1.5
# How far apart two packets can arrive, by different balancers, and still change places.
OVERTAKING = 0.05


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


def seeking_a_relay(record: Record, session: Session, event: Event) -> bool:
    """Whether a packet's balancer had just lost its link to the owner, or may have lost its relay."""
    for cut in record.faults(session):
        if cut.what == "sever" and record.public[cut.peer] == event.balancer:
            starts = [cut.since] + [
                fault.since
                for fault in record["fault"]
                if fault.node in record.public
                and fault.what in ("kill", "pause", "cut", "vanish")
                and cut.since < fault.since < cut.t + RELAY_SETUP
            ]
            if any(-OVERTAKING < event.t - t < RELAY_SETUP for t in starts):
                return True
    return False


def overtaken(event: Event, retirement: Event | None, relayed: bool) -> bool:
    """Whether a packet's ID may have been retired by the time that it reached the owner."""
    if retirement is None or retirement is event:
        return False
    apart = relayed or retirement.balancer != event.balancer
    return bool(retirement.t < event.t + OVERTAKING * apart)


def owed_packets(
    record: Record, verdict: Verdict
) -> Iterator[tuple[Session, Packet, float, bool]]:
    """Each packet that a serving balancer took for a running owner: that balancer's age, and
    whether the owner acknowledged the packet."""
    serving = serving_since(record)
    for session in record.sessions:
        # An attacked ID's packets may be dropped by the flood guard.
        if record.phones[session.phone].attacked or not session.down:
            continue
        acknowledged, retired = acknowledgements(session.down), retirements(session)
        faults = record.faults(session)
        severed = [(f.since, f.t + RELAY_SETUP) for f in faults if f.what == "sever"]
        failing = [
            (f.since - 1, NEVER if f.what in ("kill", "vanish") else f.t + 1)
            for f in faults
            if f.what not in ("sever", "drain")
        ]
        failing += [(record.exit(f).t - 1, NEVER) for f in faults if f.what == "drain"]
        if death := record.death(session):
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
            elif event.t > (over - 1 if packet.number > last else closed):
                verdict.outside["sent in its session's last second"] += 1
            elif overtaken(
                event,
                retired.get(packet.destination),
                overlaps(severed, event.t, event.t),
            ):
                verdict.outside["its ID was retired"] += 1
            elif seeking_a_relay(record, session, event):
                verdict.outside["its balancer was looking for a relay"] += 1
            else:
                yield session, packet, min(ages), False


def routes(record: Record, verdict: Verdict, oldest: float) -> None:
    tunnels = {public: node for node, public in record.public.items()}
    for session, packet, age, arrived in owed_packets(record, verdict):
        event = packet.event
        if age < oldest:
            text = f"{event.balancer} lost packet {packet.number} of {session} {record.at(event.t)}"
            hosts = event.balancer, tunnels[event.balancer], session.owner.host
            if not arrived and record.overflowed(event.t, event.t, hosts):
                verdict.excused.append(f"{text}, while a socket on its way overflowed")
            else:
                verdict.require(arrived, text)


def any_balancer_routes(record: Record, verdict: Verdict) -> None:
    """P4: the owner acknowledges every packet that a ready balancer took, relayed if need be"""
    routes(record, verdict, NEVER)


def fresh_balancer_routes(record: Record, verdict: Verdict) -> None:
    """P4: the same in a balancer's first second after a restart, or after missing rotations"""
    routes(record, verdict, 1.0)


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
