"""Stock clients at a worker's limits on memory and streams."""

import socket
from pathlib import Path

from aioquic.quic import events

from faults.rig.case import case, expect, need, until
from faults.rig.fleet import PUBLIC, Fleet
from faults.rig.process import HOMING, Process, sh
from faults.rig.stock import Stock, public


def expect_clients_to_wait(count: int, *request: str) -> None:
    """Each sends 100 requests at once, through a worker of 32 MiB, to a service that reads nothing."""
    # Otherwise the kernel would take in gigabytes for the service.
    sh(
        "sysctl -qw net.ipv4.tcp_wmem='4096 4096 4096' net.ipv4.tcp_rmem='4096 4096 4096'"
    )
    with socket.create_server(("127.0.0.1", 8080), backlog=4096):
        settings = "backend.memory_mib=32", 'http3.to="127.0.0.1:8080"'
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
