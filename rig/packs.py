"""Reads packs of pings as the manual says, with none of the libraries' code."""

from collections.abc import Iterator
from typing import NamedTuple


class Ping(NamedTuple):
    driver: str
    run: int
    number: int
    time_ms: int
    session_ms: int
    body: bytes


def varint(data: bytes, at: int) -> tuple[int, int]:
    """Gives the number, and where it ends."""
    end = next(n for n in range(at, len(data)) if data[n] < 0x80) + 1
    return sum((it & 0x7F) << 7 * n for n, it in enumerate(data[at:end])), end


def fields(data: bytes) -> Iterator[tuple[int, int, bytes]]:
    """Each field of a protobuf message: its tag, and its number or its bytes."""
    at = 0
    while at < len(data):
        key, at = varint(data, at)
        if key & 7 == 1:
            number, at = int.from_bytes(data[at : at + 8], "little"), at + 8
        else:
            number, at = varint(data, at)
        size = number if key & 7 == 2 else 0
        yield key >> 3, number, data[at : at + size]
        at += size


def unpack(pack: bytes) -> Iterator[Ping]:
    for _, _, row in fields(pack):
        found = {tag: (number, data) for tag, number, data in fields(row)}
        driver, run, number, time, session, body = (
            found.get(tag, (0, b"")) for tag in range(1, 7)
        )
        yield Ping(driver[1].decode(), run[0], number[0], time[0], session[0], body[1])


class Reader:
    """It drops repeats."""

    def __init__(self) -> None:
        self.highest: dict[tuple[str, int], int] = {}

    def read(self, pack: bytes) -> Iterator[Ping]:
        for ping in unpack(pack):
            if ping.number > self.highest.get((ping.driver, ping.run), -1):
                self.highest[ping.driver, ping.run] = ping.number
                yield ping
