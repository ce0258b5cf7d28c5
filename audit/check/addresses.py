"""P6 and P7: what an address gets before it has proved itself."""

from collections import Counter

from ..record.layout import text
from .frames import HANDSHAKE, INITIAL
from .record import FORGED, NEVER, Record
from .sessions import Session, acknowledgements, each
from .verdict import Verdict

PROBING = {"ACK", "PATH_CHALLENGE", "PATH_RESPONSE", "NEW_CONNECTION_ID"}
REPLAY_MEMORY = 1.2


def answered(record: Record, session: Session) -> dict[str, float]:
    """When the answer to a challenge sent to each address first reached a balancer."""
    challenges = each(session.down, "PATH_CHALLENGE")
    challenged = {frame.data: packet.event.outer for packet, frame in challenges}
    raced = record.phones[session.phone].attacked
    times: dict[str, float] = {}
    for packet, frame in each(session.up, "PATH_RESPONSE"):
        if packet.event.kind == "up" and frame.data in challenged:
            # A raced phone's answer gets there at once, in the copy.
            t, address = (
                packet.event.sent if raced else packet.event.t,
                challenged[frame.data],
            )
            times[address] = min(t, times.get(address, t))
    return times


def handshaken(record: Record) -> dict[str, float]:
    """When an address that had been sent a server's Initial first sent a Handshake packet."""
    greeted, times = set(), dict[str, float]()
    for event in record.datagrams:
        kinds = {kind for kind, _ in event.long}
        if event.kind == "down" and INITIAL in kinds:
            greeted.add(event.outer)
        elif event.kind == "up" and HANDSHAKE in kinds and event.outer in greeted:
            times.setdefault(
                event.outer,
                event.sent if record.phones[event.phone].attacked else event.t,
            )
    return times


def validated(record: Record) -> dict[str, float]:
    times = handshaken(record)
    for session in record.sessions:
        for address, t in answered(record, session).items():
            times[address] = min(t, times.get(address, t))
    return times


def no_amplifier(record: Record, verdict: Verdict) -> None:
    """P6: an unvalidated address never gets over three times the bytes that came from it"""
    proven, credit = validated(record), Counter[str]()
    for event in record.datagrams:
        if event.kind == "up" or event.kind in FORGED:
            credit[event.outer] += 3 * len(event.data)
        elif event.kind == "down" and event.t < proven.get(event.outer, NEVER):
            credit[event.outer] -= len(event.data)
            excess = -credit[event.outer]
            verdict.require(
                excess <= 0,
                f"{event.outer} got {excess} bytes too many {record.at(event.t)}",
            )


def challenge_first(record: Record, verdict: Verdict) -> None:
    """P7: an address that has not answered its session's challenge gets only probes and acknowledgements"""
    greeted = {(e.outer, source) for e in record["down"] for _, source in e.long}
    real = {event.outer for event in record["path"]}
    for session in record.sessions:
        proven = answered(record, session)
        for packet in session.down:
            outer, t = packet.event.outer, packet.event.t
            home = outer in real and (outer, session.first_id) in greeted
            if not home and t < proven.get(outer, NEVER):
                extra = {frame.name for frame in packet.frames} - PROBING
                verdict.require(
                    not extra, f"{outer} got {extra} from {session} {record.at(t)}"
                )


def on_the_wire(record: Record, outer: str) -> str:
    name, _, port = outer.partition(":")
    return text((record.layout.outside(name), int(port)))


def services_see_proven_addresses(record: Record, verdict: Verdict) -> None:
    """P7: the PROXY header and x-forwarded-for hold a validated address of that phone"""
    proven = validated(record)
    seen = [(e.t, int(e.stream[4:8]), e.peer) for e in record["accepted"]]
    for event in record["web_served"]:
        host = {name.lower(): value for name, value in event.headers}["x-forwarded-for"]
        anywhere = text((host, 0)).removesuffix("0")
        seen.append((event.t, int(event.path.split("/")[1]), anywhere))
    for t, phone, peer in seen:
        addresses = (
            path.outer
            for path in record.paths(phone)
            if on_the_wire(record, path.outer).startswith(peer)
        )
        good = any(proven.get(address, NEVER) < t for address in addresses)
        verdict.require(
            good, f"the service was told that phone {phone} is at {peer} {record.at(t)}"
        )


def old_replays_are_ignored(record: Record, verdict: Verdict) -> None:
    """Replays: a copy of a packet acknowledged over 1.2 s ago draws nothing from its session"""
    first_seen: dict[bytes, float] = {}
    replied: set[str] = set()
    for session in record.sessions:
        acknowledged = acknowledgements(session.down)
        first_seen |= {
            p.event.data: acknowledged.get(p.number, NEVER) for p in session.up
        }
        replied |= {packet.event.outer for packet in session.down}
    for event in record["replayed"]:
        age = event.t - first_seen.get(event.data, NEVER)
        if age > REPLAY_MEMORY + 0.1:
            fault = f"a replay {age:.1f} s old was answered {record.at(event.t)}"
            verdict.require(event.outer not in replied, fault)
