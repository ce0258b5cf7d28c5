"""A client opens a two-way stream with a POST that has no length, and waits for the service's greeting."""

import contextlib
import socketserver

from aioquic.h3.connection import H3Connection

from faults.kit.raw_phones import Phone, pump
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.gateway import serve
from rig.process import HOMING

HEAD = [
    (b":method", b"POST"),
    (b":scheme", b"https"),
    (b":authority", b"localhost"),
    (b":path", b"/chat"),
]
GREETING = b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n5\r\nhello\r\n"


class Chat(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            self.rfile.readline()
            self.wfile.write(GREETING)
            self.rfile.read()


@case()
def http3_request_never_reaches_a_service_that_speaks_first(control: bool) -> None:
    """In the control it sends a byte of its body first."""
    settings = f'http3.to="{serve(Chat)}"', 'http3.identity="none"'
    client = Phone(Fleet().start(1, 1, PUBLIC, HOMING, settings), None, "h3")
    http = H3Connection(client.quic)
    stream = client.quic.get_next_available_stream_id()
    http.send_headers(stream, HEAD)
    if control:
        http.send_data(stream, b"x", False)
    expect(
        pump([client], lambda: b"hello" in client.got[stream], 20),
        f"no greeting comes in 20 s, and the client has {client.got[stream]!r}",
    )
