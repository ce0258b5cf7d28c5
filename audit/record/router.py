"""The network between phones and balancers: NAT, delay, loss and ECMP. It records every datagram.

Orders come as JSON lines on standard input, and it ends when that closes.
"""

import asyncio
import itertools
import json
import random
import socket
import struct
import sys
import time
import zlib
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from . import plan
from .forger import ID_LENGTH, LONG_HEADER, Forger, flip_a_bit
from .layout import Address, Layout, as_ipv6, name_of, public_port, text
from .notes import note, note_lateness

IPV6_FREEBIND = 78
SO_TIMESTAMP = 29
# A wait this long in the router's own sockets is a full link queue.
BACKLOG = 0.1
NAT_MEMORY = 0.8
NAT_PORTS = (20001, 20002)
# A radio hands over its packets in bunches, this far apart.
BUNCH = 0.005
STRAGGLE = 0.7
# By its way of moving, how many of a phone's latest networks still reach it.
NETWORKS_KEPT = {"lose": 1, "hop": 1, "bolt": 1, "dead": 1, "exhaust": 1, "standby": 2}
# The audit binds each network's first socket below this port. Our client opens the others.
EPHEMERAL = 32768
ROUND_TRIPS = (0.02, 0.02, 0.06, 0.06, 0.12, 0.3)


def on_socket(host: str) -> str:
    return host if ":" in host else f"::ffff:{host}"


def bound(address: Address) -> socket.socket:
    """A socket for both families, which may send from any address of the namespace."""
    udp = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    udp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
    udp.setsockopt(socket.IPPROTO_IPV6, IPV6_FREEBIND, 1)
    udp.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    udp.bind((on_socket(address[0]), address[1]))
    udp.setblocking(False)
    return udp


def waiting(udp: socket.socket) -> Iterator[tuple[bytes, Address, str]]:
    """A batch of datagrams, each with its source and the host that it was sent to."""
    with suppress(BlockingIOError):
        for index in range(32):
            data, [(_, _, stamp), (_, _, info)], _, source = udp.recvmsg(65535, 128)
            seconds, microseconds = struct.unpack("ll", stamp)
            waited = time.time() - seconds - microseconds / 1e6
            if index == 0 and waited > BACKLOG:
                note("backlog", by=waited)
            yield data, (name_of(source[0]), source[1]), socket.inet_ntoa(info[12:16])


@dataclass
class Mapping:
    phone: plan.Phone
    network: Address  # the first socket on the same network
    inner: Address
    outer: Address
    round_trip: float
    expires: float


class Router:
    def __init__(self, replays_per_second: int, layout: Layout) -> None:
        self.layout = layout
        self.loop = asyncio.get_running_loop()
        self.phones = plan.load()
        self.forger = Forger(replays_per_second)
        self.by_inner: dict[Address, Mapping] = {}
        self.by_outer: dict[Address, Mapping] = {}
        self.networks: dict[int, list[Address]] = defaultdict(list)
        self.hosts = (
            f"127.{64 + n // 62500}.{n // 250 % 250}.{n % 250 + 1}"
            for n in itertools.count()
        )
        self.serving: list[str] = []
        self.fails_over = True
        self.dark = False
        self.deaf = False
        self.attack = False
        self.front = bound(plan.PUBLIC)
        self.back = {port: bound(("::", port)) for port in NAT_PORTS}
        self.loop.add_reader(self.front, self.read_front)
        for port, udp in self.back.items():
            self.loop.add_reader(udp, self.read_back, port)

    def read_front(self) -> None:
        for data, inner, _ in waiting(self.front):
            self.from_phone(data, inner)

    def read_back(self, port: int) -> None:
        for data, source, host in waiting(self.back[port]):
            self.from_fleet(data, source, (host, port))

    def drops(self, phone: plan.Phone) -> bool:
        return (phone.dark and self.dark) or random.random() < phone.loss

    def network_of(self, phone: plan.Phone, inner: Address) -> Address:
        networks = self.networks[phone.number]
        same_host = [network for network in networks if network[0] == inner[0]]
        if same_host and inner[1] >= EPHEMERAL:
            return same_host[-1]
        networks.append(inner)
        return inner

    def mapping(self, phone: plan.Phone, inner: Address) -> Mapping:
        old = self.by_inner.get(inner)
        if old and not (phone.rebinds and time.time() > old.expires):
            return old
        network = old.network if old else self.network_of(phone, inner)
        outer = (next(self.hosts), NAT_PORTS[0])
        if old and old.outer[1] == NAT_PORTS[0] and not phone.attacked:
            outer = (old.outer[0], NAT_PORTS[1])
        choices = ROUND_TRIPS[-2:] if phone.heavy else ROUND_TRIPS
        known = self.by_inner.get(network)
        round_trip = (
            known.round_trip if known else phone.round_trip or random.choice(choices)
        )
        expires = time.time() + random.uniform(1.5, 3)
        new = Mapping(phone, network, inner, outer, round_trip, expires)
        self.by_inner[inner] = self.by_outer[outer] = new
        note(
            "path",
            phone=phone.number,
            network=text(network),
            inner=text(inner),
            outer=text(outer),
            round_trip=round_trip,
            rebound=old is not None,
        )
        return new

    def from_phone(self, data: bytes, inner: Address) -> None:
        phone = self.phones[int(inner[0].rpartition(".")[2])]
        path = self.mapping(phone, inner)
        if phone.forgotten:
            path.expires = time.time() + NAT_MEMORY
        facts = {"phone": phone.number, "inner": text(inner), "sent": time.time()}
        if inner[0].startswith(plan.DEAD_NETWORK) or self.drops(phone):
            note("swallowed", outer=text(path.outer), data=data.hex(), **facts)
            return
        due = self.loop.time() + path.round_trip / 2
        if phone.straggles and not data[0] & LONG_HEADER and random.random() < 0.1:
            due += STRAGGLE
        if phone.unruly and not data[0] & LONG_HEADER:
            due = self.disorder(path, data, due)
        self.loop.call_at(due, self.to_fleet, "up", path.outer, data, facts)
        if phone.attacked and self.attack:
            source = self.forger.race(phone.number, (path.outer[0], NAT_PORTS[1]), data)
            self.to_fleet("raced", source, data, {"phone": phone.number})

    def disorder(self, path: Mapping, data: bytes, due: float) -> float:
        """Sends any copies of an unruly phone's packet, and says when the packet itself is due."""
        # The remainder keeps a bunch in order.
        due += BUNCH - due % BUNCH * 0.99
        draw, facts = random.random(), {"phone": path.phone.number}
        if draw < 0.02:
            due += random.choice([1e-5, BUNCH, 8 * BUNCH])
        elif draw < 0.04:
            again = due + random.choice([1e-7, BUNCH, 40 * BUNCH])
            self.loop.call_at(again, self.to_fleet, "doubled", path.outer, data, facts)
        elif draw < 0.05:
            garbled = flip_a_bit(data, range(1 + ID_LENGTH, len(data)))
            self.loop.call_at(due, self.to_fleet, "garbled", path.outer, garbled, facts)
            due += 1e-7
        return due

    def to_fleet(
        self, kind: str, source: Address, data: bytes, facts: dict[str, Any]
    ) -> None:
        outer = text(source)
        balancer = self.serving[zlib.crc32(outer.encode()) // 7 % len(self.serving)]
        note(kind, outer=outer, balancer=balancer, data=data.hex(), **facts)
        host = self.layout.outside(source[0])
        target = as_ipv6(balancer) if ":" in host else balancer
        info = socket.inet_pton(socket.AF_INET6, on_socket(host)) + bytes(4)
        self.back[source[1]].sendmsg(
            [data],
            [(socket.IPPROTO_IPV6, socket.IPV6_PKTINFO, info)],
            0,
            (on_socket(target), public_port(balancer)),
        )

    def from_fleet(self, data: bytes, source: Address, outer: Address) -> None:
        path = self.by_outer.get(outer)
        note("down", outer=text(outer), source=text(source), data=data.hex())
        if path and not self.drops(path.phone) and not (path.phone.deaf and self.deaf):
            self.loop.call_later(path.round_trip / 2, self.to_phone, path, data)

    def to_phone(self, path: Mapping, data: bytes) -> None:
        forgotten = path.phone.forgotten and time.time() > path.expires
        kept = NETWORKS_KEPT.get(path.phone.moves)
        lost = kept and path.network not in self.networks[path.phone.number][-kept:]
        if self.by_inner[path.inner] is path and not forgotten and not lost:
            self.front.sendto(data, (on_socket(path.inner[0]), path.inner[1]))

    async def forge(self) -> None:
        while True:
            await asyncio.sleep(0.01)
            for kind, phone, source, data in self.forger.burst(0.01):
                self.to_fleet(kind, source, data, {"phone": phone})


async def main() -> None:
    router = Router(int(sys.argv[1]), Layout.parse(sys.argv[2]))
    tasks = [
        asyncio.create_task(job) for job in (router.forge(), note_lateness("router"))
    ]
    while line := await asyncio.to_thread(sys.stdin.readline):
        order = json.loads(line)
        router.fails_over = order.get("fails_over", router.fails_over)
        if router.fails_over:
            router.serving = order.get("serving") or router.serving
        router.dark = order.get("dark", router.dark)
        router.deaf = order.get("deaf", router.deaf)
        forger = router.forger
        forger.handshake_share = order.get("handshake_share", forger.handshake_share)
        router.attack = order.get("attack", router.attack)
    for task in tasks:
        task.cancel()


if __name__ == "__main__":
    asyncio.run(main())
