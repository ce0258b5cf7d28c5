"""A NAT on loopback for one client's UDP, which can forget its mappings."""

import select
import socket
import threading
import time

Address = tuple[str, int]
WATCH_LEN = 30


def bound(ip: str, port: int = 0) -> socket.socket:
    made = socket.socket(type=socket.SOCK_DGRAM)
    made.bind((ip, port))
    return made


class Nat:
    """The client sends to `address`. A mapping that has carried nothing outward for `timeout` seconds is forgotten."""

    def __init__(
        self,
        public: str,
        timeout: float = float("inf"),
        inside: Address = ("127.0.0.1", 0),
    ) -> None:
        host, port = public.split(":")
        self.server, self.timeout = (host, int(port)), timeout
        self.inside = bound(*inside)
        self.address = f"{inside[0]}:{self.inside.getsockname()[1]}"
        # Each has its socket outside, and when that last sent.
        self.mappings: dict[Address, tuple[socket.socket, float]] = {}
        # Sockets are never closed, so that the fleet hears of no closed port.
        self.forgotten: list[socket.socket] = []
        self.watches = 0
        # The watches since the last other datagram, and those that were the first after a rebinding.
        self.in_a_row = self.found_by_watch = 0
        self.lock = threading.Lock()
        threading.Thread(target=self.run, daemon=True).start()

    def rebind(self) -> None:
        """Forgets every mapping. Nobody is told."""
        with self.lock:
            self.forget(time.monotonic())

    def forget(self, before: float) -> None:
        for client, (_, used) in list(self.mappings.items()):
            if used <= before:
                self.forgotten.append(self.mappings.pop(client)[0])

    def run(self) -> None:
        while True:
            with self.lock:
                outside = [port for port, _ in self.mappings.values()]
            ready = select.select([self.inside, *outside], [], [], 0.05)[0]
            with self.lock:
                self.forget(time.monotonic() - self.timeout)
                for client, (port, _) in self.mappings.items():
                    if port in ready:
                        self.inside.sendto(port.recv(2000), client)
                if self.inside in ready:
                    self.send_out(*self.inside.recvfrom(2000))

    def send_out(self, data: bytes, client: Address) -> None:
        known = self.mappings.get(client)
        port = known[0] if known else bound("127.0.20.1")
        self.mappings[client] = port, time.monotonic()
        is_watch = len(data) == WATCH_LEN
        self.watches += is_watch
        self.in_a_row = self.in_a_row + 1 if is_watch else 0
        self.found_by_watch += is_watch and not known
        port.sendto(data, self.server)
