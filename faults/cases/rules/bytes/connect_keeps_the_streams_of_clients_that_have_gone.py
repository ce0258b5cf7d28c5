"""Clients of `homing connect` each wait for a feed that is quiet, give up, and go."""

import contextlib
import socket
import socketserver
import struct
import threading

from faults.kit.gateways import as_driver, connect, dial
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.gateway import serve
from rig.process import HOMING

PORT = 8000
# A session may have 64 streams in use, and a stall may give the device further sessions.
CLIENTS = 5 * 64


@case()
def connect_keeps_the_streams_of_clients_that_have_gone(control: bool) -> None:
    """Each ends its side and then resets, as its system does at a later probe. In the control each only resets."""
    ended = []

    class Feed(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(ConnectionError):
                self.request.sendall(self.request.recv(1))
                ended.append(self.request.recv(1))
            threading.Event().wait()

    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [f'services.api="tcp://{serve(Feed)}"'])
    connect(fleet, PORT, *as_driver(fleet, "ann"))

    def visit() -> bool:
        count = len(ended)
        with dial(PORT) as client:
            client.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
            )
            client.settimeout(20)
            try:
                client.sendall(b"x")
                if not client.recv(1):
                    return False
            except OSError:
                return False
            if not control:
                client.shutdown(socket.SHUT_WR)
                need(until(lambda: len(ended) > count, 30), "an end does not arrive")
        return True

    for gone in range(CLIENTS):
        expect(
            until(visit, 15), f"after {gone} clients have gone, no new one is served"
        )
