"""Splits datagrams into packets, and decrypted packets into frames (RFC 9000 §17 and §19)."""

from dataclasses import dataclass, field
from typing import NamedTuple

from aioquic.buffer import Buffer

INITIAL, HANDSHAKE, RETRY = 0, 2, 3
WATCH_LENGTH = 30
# Frames whose fields are all integers, and how many.
PLAIN = {
    0x00: ("PADDING", 0),
    0x01: ("PING", 0),
    0x04: ("RESET_STREAM", 3),
    0x05: ("STOP_SENDING", 2),
    0x10: ("MAX_DATA", 1),
    0x11: ("MAX_STREAM_DATA", 2),
    0x12: ("MAX_STREAMS", 1),
    0x13: ("MAX_STREAMS", 1),
    0x14: ("DATA_BLOCKED", 1),
    0x15: ("STREAM_DATA_BLOCKED", 2),
    0x16: ("STREAMS_BLOCKED", 1),
    0x17: ("STREAMS_BLOCKED", 1),
    0x19: ("RETIRE_CONNECTION_ID", 1),
    0x1E: ("HANDSHAKE_DONE", 0),
    0x3D48: ("DRAIN", 0),
    0x3D4F: ("DRAIN_NOTICE", 1),
    0x3D50: ("LOAD", 1),
}


@dataclass(slots=True)
class Frame:
    name: str
    numbers: list[int] = field(default_factory=list)
    data: bytes = b""
    acknowledged: list[range] = field(default_factory=list)


def is_watch(datagram: bytes) -> bool:
    """Whether a phone's datagram has the form that docs/wire-formats.md gives a watch."""
    return len(datagram) == WATCH_LENGTH and datagram[0] in (0x40, 0x41)


class LongPacket(NamedTuple):
    kind: int
    source: bytes
    data: bytes
    number_offset: int


def split(datagram: bytes) -> tuple[list[LongPacket], bytes]:
    """The long-header packets, and the short-header packet after them."""
    found: list[LongPacket] = []
    while datagram and datagram[0] & 0x80:
        buffer = Buffer(data=datagram)
        kind = buffer.pull_bytes(5)[0] >> 4 & 3
        buffer.pull_bytes(buffer.pull_uint8())
        source = buffer.pull_bytes(buffer.pull_uint8())
        if kind == RETRY:
            return [*found, LongPacket(kind, source, datagram, 0)], b""
        if kind == INITIAL:
            buffer.pull_bytes(buffer.pull_uint_var())
        end = buffer.pull_uint_var() + buffer.tell()
        found.append(LongPacket(kind, source, datagram[:end], buffer.tell()))
        datagram = datagram[end:]
    return found, datagram if any(datagram) else b""


def long_headers(datagram: bytes) -> tuple[list[tuple[int, bytes]], bytes]:
    """Each long-header packet's type and source ID, and the short-header packet after them."""
    packets, short = split(datagram)
    return [(it.kind, it.source) for it in packets], short


def parse(payload: bytes) -> list[Frame]:
    buffer, frames = Buffer(data=payload), []
    end_of_frames = len(payload.rstrip(b"\0"))
    while buffer.tell() < end_of_frames:
        if kind := buffer.pull_uint_var():
            frames.append(pull_frame(kind, buffer))
    return frames


def pull_frame(kind: int, buffer: Buffer) -> Frame:
    def numbers(count: int) -> list[int]:
        return [buffer.pull_uint_var() for _ in range(count)]

    def sized() -> bytes:
        return buffer.pull_bytes(buffer.pull_uint_var())

    if kind in PLAIN:
        return Frame(PLAIN[kind][0], numbers(PLAIN[kind][1]))
    if kind in (0x02, 0x03):
        high, _, count, length = numbers(4)
        ranges = [range(high - length, high + 1)]
        for _ in range(count):
            gap, length = numbers(2)
            high = ranges[-1].start - gap - 2
            ranges.append(range(high - length, high + 1))
        return Frame("ACK", numbers(3 * (kind & 1)), acknowledged=ranges)
    if 0x08 <= kind <= 0x0F:
        stream_and_offset = numbers(2) if kind & 4 else [*numbers(1), 0]
        data = (
            sized() if kind & 2 else buffer.pull_bytes(buffer.capacity - buffer.tell())
        )
        return Frame("STREAM", stream_and_offset, data)
    match kind:
        case 0x06:
            return Frame("CRYPTO", numbers(1), sized())
        case 0x07:
            return Frame("NEW_TOKEN", [], sized())
        case 0x18:
            # The data is the ID, then its 16-byte reset token.
            sequence = numbers(2)
            return Frame(
                "NEW_CONNECTION_ID",
                sequence,
                buffer.pull_bytes(buffer.pull_uint8() + 16),
            )
        case 0x1A | 0x1B:
            name = "PATH_CHALLENGE" if kind == 0x1A else "PATH_RESPONSE"
            return Frame(name, [], buffer.pull_bytes(8))
        case 0x1C | 0x1D:
            return Frame("CONNECTION_CLOSE", numbers(2 if kind == 0x1C else 1), sized())
    raise ValueError(f"frame type {kind:#x} is in neither RFC 9000 nor the manual")
