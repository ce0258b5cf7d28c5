"""Copies of phones' datagrams, from loopback addresses that never answer."""

import itertools
import random
from collections import deque
from collections.abc import Iterator

from .layout import Address

PORT = 20001
LONG_HEADER = 0x80
ID_LENGTH = 17


def flip_a_bit(data: bytes, among: range) -> bytes:
    altered = bytearray(data)
    altered[random.choice(among)] ^= 1 << random.randrange(8)
    return bytes(altered)


class Forger:
    def __init__(self, per_second: int) -> None:
        self.per_second = per_second
        self.handshake_share = 0.02
        self.serials = itertools.count()
        self.seen: deque[tuple[int, bytes]] = deque(maxlen=5000)
        self.handshakes: deque[tuple[int, bytes]] = deque(maxlen=50)

    def fresh_address(self) -> Address:
        n = next(self.serials)
        return f"127.{128 + n // 62500}.{n // 250 % 250}.{n % 250 + 1}", PORT

    def race(self, phone: int, next_door: Address, data: bytes) -> Address:
        """Keeps a datagram for later, and picks the source of the copy that outruns it."""
        pool = self.handshakes if data[0] & LONG_HEADER else self.seen
        pool.append((phone, data))
        steady = (f"127.127.0.{phone}", PORT)
        return random.choice([steady, next_door, self.fresh_address()])

    def burst(self, seconds: float) -> Iterator[tuple[str, int, Address, bytes]]:
        """Replays young and old datagrams, handshakes, and some with one bit of the ID flipped."""
        if not self.seen:
            return
        for _ in range(round(self.per_second * seconds)):
            draw = random.random()
            reach = min(len(self.seen), 30 if draw < 0.5 else 5000)
            phone, data = self.seen[-random.randint(1, reach)]
            kind = "replayed"
            if self.handshakes and draw > 1 - self.handshake_share:
                phone, data = random.choice(self.handshakes)
            elif draw > 0.85:
                kind, data = "altered", flip_a_bit(data, range(1, 1 + ID_LENGTH))
            yield kind, phone, self.fresh_address(), data
