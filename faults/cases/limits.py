"""Stock clients at a worker's limits on memory and streams."""

import select
import socket
from pathlib import Path

from aioquic.quic import events

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process, sh
from rig.stock import Stock, public

# Otherwise the kernel would take in gigabytes for the service.
SMALL_BUFFERS = (
    "sysctl -qw net.ipv4.tcp_wmem='4096 4096 4096' net.ipv4.tcp_rmem='4096 4096 4096'"
)


def expect_clients_to_wait(count: int, *request: str) -> None:
    """Each sends 100 requests at once, through a worker of 32 MiB, to a service that reads nothing."""
    sh(SMALL_BUFFERS)
    with socket.create_server(("127.0.0.1", 8080), backlog=4096):
        settings = (
            "backend.memory_mib=32",
            'http3.to="127.0.0.1:8080"',
            "http3.identity=plain",
        )
        (backend,) = Fleet().start(1, 1, PUBLIC, HOMING, settings).backends
        argv = "gtlsclient", "-q", "-n", "100", *request, *PUBLIC.split(":")
        for _ in range(count):
            Process("client", *argv, "https://localhost/file")
        is_closed = until(lambda: backend.metric("homing_sessions_evicted_total"), 25)
        expect(not is_closed, "sessions are closed for memory, not made to wait")
        need(backend.metric("homing_sessions "), "no client has a session")


@case(tries=3)
def unread_uploads_close_sessions(control: bool) -> None:
    """Four clients each upload 100 files of 1 MB. The control has one client."""
    Path("file").write_bytes(bytes(1_000_000))
    expect_clients_to_wait(1 if control else 4, "-m", "POST", "-d", "file")


@case(tries=3)
def many_clients_requests_close_sessions(control: bool) -> None:
    """60 clients each ask for 100 files. The control has four clients."""
    expect_clients_to_wait(4 if control else 60)


class Reserver(Stock):
    """It counts the first 100 streams as open, and uses ten of them to their end."""

    finished, says_blocked = 0, False

    def handle(self, event: events.QuicEvent, now: float) -> None:
        if isinstance(event, events.HandshakeCompleted):
            need(self.quic._remote_max_streams_bidi == 100, "the limit is not 100")
            for n in range(10):
                self.quic.send_stream_data(4 * n, b"hello", end_stream=True)
        elif isinstance(event, events.StreamDataReceived) and event.end_stream:
            self.finished += 1
            if self.finished == 10 and self.says_blocked:
                self.quic.send_stream_data(400, b"hello")


@case()
def silent_client_gets_no_stream(control: bool) -> None:
    """A client with 90 unused streams wants another. In the control it sends STREAMS_BLOCKED."""
    Reserver.says_blocked = control
    phone = Reserver(Fleet().start(1, 1), public(1))
    need(until(lambda: phone.finished == 10, 30), "the streams do not end")
    is_offered = until(lambda: phone.quic._remote_max_streams_bidi > 100, 15)
    expect(is_offered, "no stream is offered in 15 s, below the limit")


class Uploader(Stock):
    """It begins 61 requests over HTTP/3, and sends as many of their bodies as it is then told to."""

    # POST https://a/, and the start of an endless body.
    HEAD = b"\x01\x08\0\0\xd4\xd7\xc1\x50\x01a\0\xbf\xff\xff\xff"
    bodies = 0

    def run(self) -> None:
        self.quic.configuration.alpn_protocols = ["h3"]
        super().run()

    def receive(self, data: bytes) -> None:
        super().receive(data)
        if self.bodies:
            for n in range(self.bodies):
                self.quic.send_stream_data(4 * n, bytes(300_000))
            self.bodies = 0
        # It is told only between packets, so it keeps them coming.
        self.quic.send_ping(0)

    def handle(self, event: events.QuicEvent, now: float) -> None:
        if isinstance(event, events.HandshakeCompleted):
            for n in range(61):
                self.quic.send_stream_data(4 * n, self.HEAD + (b"-" if n else b"!"))


@case()
def stock_upload_crawls_beside_unread_ones(control: bool) -> None:
    """A full worker's service reads one of a session's 61 uploads. In the control the others send nothing."""
    sh(SMALL_BUFFERS)
    with socket.create_server(("127.0.0.1", 8080), backlog=4096) as service:
        settings = (
            "backend.memory_mib=32",
            'http3.to="127.0.0.1:8080"',
            "http3.identity=plain",
        )
        fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
        host, port = PUBLIC.split(":")
        client = Uploader(fleet, (host, int(port)))
        service.settimeout(30)
        links = [service.accept()[0] for _ in range(61)]

        def wanted() -> list[socket.socket]:
            return [it for it in links if b"!" in it.recv(999, socket.MSG_PEEK)]

        need(until(wanted, 30), "the first request does not arrive")
        (link,) = wanted()
        Path("file").write_bytes(bytes(1_000_000))
        argv = "gtlsclient", "-q", "-n", "100", "-m", "POST", "-d", "file", host, port
        for _ in range(4):
            Process("client", *argv, "https://localhost/file")
        (backend,) = fleet.backends
        refusals = 'homing_dropped_packets_total{reason="overloaded"}'

        def is_full() -> bool:
            is_large = backend.metric("homing_buffered_bytes") > 32 << 20
            return is_large and backend.metric(refusals) > 0

        need(until(is_full, 30), "the worker does not fill")
        client.bodies, arrived = 1 if control else 61, 0

        def has_arrived() -> bool:
            nonlocal arrived
            while select.select([link], [], [], 0.01)[0] and (
                piece := link.recv(65536)
            ):
                arrived += len(piece)
            return arrived > 300_000

        expect(until(has_arrived, 15), f"an upload crawls: {arrived} bytes in 15 s")
