"""A NAT that delays every datagram, in place of netem."""

import queue
import socket
import threading
import time

from rig.slow_link import Address, background


class Delay:
    """Passes datagrams between `front` and `server`, with this round trip. It drops those of the IPs in `dead`.

    `passed` has the time at which each of the clients' datagrams went on to the server, and its source.
    """

    def __init__(self, front: Address, server: Address, rtt: float) -> None:
        self.front, self.rtt = socket.socket(type=socket.SOCK_DGRAM), rtt
        self.front.bind(front)
        self.front.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.dead: set[str] = set()
        # More seconds, each way, for some IPs.
        self.held: dict[str, float] = {}
        self.passed: list[tuple[float, str]] = []
        self.waiting: queue.SimpleQueue[tuple[float, socket.socket, bytes, Address]] = (
            queue.SimpleQueue()
        )
        background(self.carry)
        background(self.read_clients, server)

    def put(
        self, client: Address, outlet: socket.socket, data: bytes, to: Address
    ) -> None:
        if more := self.held.get(client[0]):
            threading.Timer(self.rtt / 2 + more, outlet.sendto, [data, to]).start()
        else:
            self.waiting.put((time.monotonic() + self.rtt / 2, outlet, data, to))

    def carry(self) -> None:
        while True:
            due, outlet, data, to = self.waiting.get()
            if (wait := due - time.monotonic()) > 0:
                time.sleep(wait)
            outlet.sendto(data, to)

    def read_clients(self, server: Address) -> None:
        backs: dict[Address, socket.socket] = {}
        while True:
            data, client = self.front.recvfrom(2000)
            if client[0] in self.dead:
                continue
            if client not in backs:
                backs[client] = socket.socket(type=socket.SOCK_DGRAM)
                backs[client].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
                backs[client].bind((client[0], 0))
                background(self.read_server, backs[client], client)
            due = time.monotonic() + self.rtt / 2
            self.passed.append((due, client[0]))
            self.put(client, backs[client], data, server)

    def read_server(self, back: socket.socket, client: Address) -> None:
        while True:
            data = back.recv(2000)
            if client[0] not in self.dead:
                self.put(client, self.front, data, client)
