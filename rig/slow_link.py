"""A link that takes its time over every byte. The kernel's own shaper lets a first full packet through at once."""

import queue
import socket
import threading
import time
from collections.abc import Callable

Address = tuple[str, int]
HEADERS = 28


def background(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Direction:
    def __init__(self, kbit: int) -> None:
        self.waiting: queue.Queue[tuple[socket.socket, bytes, Address]] = queue.Queue()
        background(self.carry, kbit)

    def carry(self, kbit: int) -> None:
        while True:
            outlet, data, to = self.waiting.get()
            time.sleep((len(data) + HEADERS) * 8 / kbit / 1000)
            outlet.sendto(data, to)


class SlowLink:
    """Passes datagrams between `front` and `server`, as a NAT does, at `kbit` a second each way."""

    def __init__(self, front: Address, server: Address, kbit: int) -> None:
        self.front = socket.socket(type=socket.SOCK_DGRAM)
        self.front.bind(front)
        self.up, self.down = Direction(kbit), Direction(kbit)
        background(self.read_clients, server)

    def read_clients(self, server: Address) -> None:
        backs: dict[Address, socket.socket] = {}
        while True:
            data, client = self.front.recvfrom(2000)
            if client not in backs:
                backs[client] = socket.socket(type=socket.SOCK_DGRAM)
                backs[client].bind((client[0], 0))
                background(self.read_server, backs[client], client)
            self.up.waiting.put((backs[client], data, server))

    def read_server(self, back: socket.socket, client: Address) -> None:
        while True:
            self.down.waiting.put((self.front, back.recv(2000), client))
