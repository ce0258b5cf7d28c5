"""Rebuilds sessions from the router's datagrams, with the phones' TLS keys."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from types import SimpleNamespace as Event

from aioquic.quic.crypto import CryptoContext
from aioquic.tls import CipherSuite

from . import frames, ids
from .frames import Frame


@dataclass(slots=True)
class Packet:
    event: Event
    number: int
    destination: bytes
    frames: list[Frame]

    def has(self, name: str) -> bool:
        return any(frame.name == name for frame in self.frames)

    def asks_for_an_answer(self) -> bool:
        """RFC 9000 §13.2.1 calls this ack-eliciting."""
        return any(f.name not in ("ACK", "CONNECTION_CLOSE") for f in self.frames)


def each(packets: Iterable[Packet], name: str) -> Iterator[tuple[Packet, Frame]]:
    return ((p, frame) for p in packets for frame in p.frames if frame.name == name)


def acknowledgements(packets: Iterable[Packet]) -> dict[int, float]:
    """When each packet number was first acknowledged."""
    times: dict[int, float] = {}
    done: dict[int, int] = {}
    for packet, frame in each(packets, "ACK"):
        for span in frame.acknowledged:
            for number in range(done.get(span.start, span.start), span.stop):
                times.setdefault(number, packet.event.t)
            done[span.start] = max(span.stop, done.get(span.start, 0))
    return times


def keys_from(secret: bytes) -> CryptoContext:
    suite = (
        CipherSuite.AES_128_GCM_SHA256
        if len(secret) == 32
        else CipherSuite.AES_256_GCM_SHA384
    )
    keys = CryptoContext()
    keys.setup(cipher_suite=suite, secret=secret, version=1)
    return keys


class Direction:
    def __init__(self, secrets: dict[str, bytes], sender: str) -> None:
        self.keys = keys_from(secrets[f"{sender}_TRAFFIC_SECRET_0"])
        self.handshake_keys = keys_from(secrets[f"{sender}_HANDSHAKE_TRAFFIC_SECRET"])
        self.packets: list[Packet] = []

    def has_sealed(self, packet: frames.LongPacket) -> bool:
        try:
            self.handshake_keys.decrypt_packet(packet.data, packet.number_offset, 0)
        except ValueError:
            return False
        return True

    def take(self, event: Event, id_length: int) -> bool:
        expected = self.packets[-1].number if self.packets else 0
        try:
            header, payload, number, _ = self.keys.decrypt_packet(
                event.short, 1 + id_length, expected
            )
        except ValueError:  # aioquic's CryptoError: another key sealed it
            return False
        self.packets.append(
            Packet(event, number, header[1 : 1 + id_length], frames.parse(payload))
        )
        return True


@dataclass(eq=False)
class Session:
    phone: int
    up: list[Packet]  # all that the phone sent, whether or not it reached a balancer
    down: list[Packet]
    owner: ids.Meaning
    first_id: bytes  # the source of the packets that its own handshake sealed
    stream: str = field(init=False)

    def __post_init__(self) -> None:
        starts = (f.data for _, f in each(self.up, "STREAM") if f.numbers == [0, 0])
        first = next(starts, b"")[:16]
        self.stream = first.decode() if first.startswith(b"echo") else ""

    def first(self, name: str, up: bool = False) -> float:
        """When the fleet first sent such a frame, or the phone did."""
        packets = each(self.up if up else self.down, name)
        times = (p.event.sent if up else p.event.t for p, _ in packets)
        return float(min(times, default=float("inf")))

    def __str__(self) -> str:
        name = self.stream or (self.up[0].destination.hex() if self.up else "(unused)")
        return f"phone {self.phone}'s session {name} on {self.owner.host}"


def key_pairs(key_log: str) -> list[tuple[Direction, Direction]]:
    secrets: dict[str, dict[str, bytes]] = defaultdict(dict)
    for label, client_random, secret in map(str.split, key_log.splitlines()):
        secrets[client_random][label] = bytes.fromhex(secret)
    labels = "CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"
    return [
        (Direction(found, "CLIENT"), Direction(found, "SERVER"))
        for found in secrets.values()
        if all(label in found for label in labels)
    ]


def rebuild(
    datagrams: list[Event], key_log: str, own: set[int], opener: ids.Opener
) -> list[Session]:
    """Sets `opened` on each datagram whose short-header packet belongs to a session.
    A session has no `up` packets if its phone left before the handshake was confirmed."""
    unclaimed = key_pairs(key_log)
    claimed: dict[int, list[tuple[Direction, Direction]]] = defaultdict(list)
    for event in datagrams:
        if event.short and event.kind in ("up", "swallowed"):
            pairs = claimed[event.phone]
            candidates = (pair for group in (pairs, unclaimed) for pair in group)
            pair = next((p for p in candidates if p[0].take(event, ids.LENGTH)), None)
            event.opened = pair is not None
            if pair and pair not in pairs:
                unclaimed.remove(pair)
                pairs.insert(0, pair)
    for event in datagrams:
        if event.short and event.kind == "down":
            length = 0 if event.phone in own else 8
            pairs = claimed[event.phone]
            candidates = (pair for group in (pairs, unclaimed) for pair in group)
            if pair := next((p for p in candidates if p[1].take(event, length)), None):
                event.opened = True
                (pairs if pair in pairs else unclaimed).remove(pair)
                pairs.insert(0, pair)
    greetings: dict[int, list[frames.LongPacket]] = defaultdict(list)
    for event in datagrams:
        if event.long and event.kind == "down":
            packets, _ = frames.split(event.data)
            greetings[event.phone] += (p for p in packets if p.kind == frames.HANDSHAKE)
    sessions = []
    for phone, pairs in claimed.items():
        for up, down in pairs:
            given = (f.data[:-16] for _, f in each(down.packets, "NEW_CONNECTION_ID"))
            wire = up.packets[0].destination if up.packets else next(given, None)
            if wire is None:
                continue
            owner = opener.open(wire)
            if owner is None:
                raise ValueError(
                    f"phone {phone} has an ID that is not as the manual describes"
                )
            first_id = next(filter(down.has_sealed, greetings[phone])).source
            sessions.append(Session(phone, up.packets, down.packets, owner, first_id))
    return sessions
