"""A TCP proxy that adds a steady delay, as the link to another region does."""

import queue
import socket
import socketserver
import threading
import time
from contextlib import suppress

from rig import gateway


def carry(source: socket.socket, sink: socket.socket, delay: float) -> None:
    line: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def deliver() -> None:
        with suppress(OSError):
            while True:
                due, data = line.get()
                time.sleep(max(0, due - time.monotonic()))
                if not data:
                    return sink.shutdown(socket.SHUT_RDWR)
                sink.sendall(data)

    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    thread = threading.Thread(target=deliver, daemon=True)
    thread.start()
    with suppress(OSError):
        while data := source.recv(65536):
            line.put((time.monotonic() + delay, data))
    line.put((time.monotonic() + delay, b""))
    thread.join()


def far(port: int, round_trip: float) -> str:
    """Gives an address that leads to this port. TCP's own handshake takes a round trip too."""

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            time.sleep(round_trip)
            with suppress(OSError), socket.create_connection(("127.0.0.1", port)) as it:
                back = it, self.request, round_trip / 2
                threading.Thread(target=carry, args=back, daemon=True).start()
                carry(self.request, it, round_trip / 2)

    return gateway.serve(Proxy)
