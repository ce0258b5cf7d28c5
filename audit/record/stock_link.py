"""An aioquic connection whose socket can be swapped, as a phone's is when it changes network."""

import asyncio
import itertools
import socket
import time
from collections import defaultdict
from typing import Any, TextIO

from aioquic.h3.connection import H3Connection
from aioquic.h3.events import DataReceived, HeadersReceived
from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from aioquic.tls import SessionTicket

from . import plan

KEEP_ALIVE = 5
PORTS = itertools.count(10_001)


class Broken(Exception):
    """A stream or its session ended with an error."""


class Link:
    def __init__(
        self,
        phone: plan.Phone,
        alpn: str,
        key_log: TextIO | None = None,
        **settings: Any,
    ) -> None:
        config = QuicConfiguration(
            alpn_protocols=[alpn],
            server_name="localhost",
            idle_timeout=plan.IDLE_TIMEOUT,
            secrets_log_file=key_log,
            **settings,
        )
        config.load_verify_locations("fleet/ca.pem")
        self.phone = phone
        self.tickets: list[SessionTicket] = []
        self.resumed = False
        self.loop = asyncio.get_running_loop()
        self.quic = QuicConnection(
            configuration=config, session_ticket_handler=self.tickets.append
        )
        self.http = H3Connection(self.quic) if alpn == "h3" else None
        self.inboxes: dict[int, asyncio.Queue[bytes | Broken]] = defaultdict(
            asyncio.Queue
        )
        self.confirmed = asyncio.Event()
        self.reason: str | None = None
        self.open_until = 0.0
        self.timer: asyncio.TimerHandle | None = None
        self.udp = self.open_socket()
        self.quic.connect(plan.PUBLIC, self.loop.time())
        self.keep_alive()

    def keep_alive(self) -> None:
        """Without this, a phone that only waits for a reply would not learn of a dead owner."""
        if self.reason is None:
            self.quic.send_ping(0)
            self.flush()
        self.next_ping = self.loop.call_later(KEEP_ALIVE, self.keep_alive)

    def open_socket(self, network: str = plan.LIVE_NETWORK) -> socket.socket:
        udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        udp.bind((f"{network}0.{self.phone.number}", next(PORTS)))
        udp.setblocking(False)
        self.loop.add_reader(udp, self.receive)
        return udp

    def close_socket(self) -> None:
        self.loop.remove_reader(self.udp)
        self.udp.close()

    def move(self, network: str = plan.LIVE_NETWORK) -> str:
        self.close_socket()
        self.udp = self.open_socket(network)
        self.quic.change_connection_id()
        return "{}:{}".format(*self.udp.getsockname())

    def close(self) -> None:
        self.next_ping.cancel()
        self.quic.close()
        self.flush()
        if self.timer:
            self.timer.cancel()
        self.close_socket()

    def write(self, stream: int, data: bytes, finish: bool = False) -> None:
        if self.reason is None:
            self.quic.send_stream_data(stream, data, finish)
            self.flush()

    async def read(self, stream: int) -> bytes:
        """The stream's next bytes, or none at its end."""
        if self.reason and self.inboxes[stream].empty():
            raise Broken(self.reason)
        item = await self.inboxes[stream].get()
        if isinstance(item, Broken):
            raise item
        return item

    async def read_all(self, stream: int) -> bytes:
        whole = b""
        while data := await self.read(stream):
            whole += data
        return whole

    def receive(self) -> None:
        data, source = self.udp.recvfrom(65535)
        self.quic.receive_datagram(data, source, self.loop.time())
        self.flush()

    def expire(self, due: float) -> None:
        self.quic.handle_timer(max(due, self.loop.time()))
        self.flush()

    def flush(self) -> None:
        # aioquic reports a close only after its draining period, so keep the true time.
        if self.quic.is_closing() and not self.open_until:
            self.open_until = time.time()
        while event := self.quic.next_event():
            self.handle(event)
        for data, address in self.quic.datagrams_to_send(self.loop.time()):
            self.udp.sendto(data, address)
        if self.timer:
            self.timer.cancel()
        if (due := self.quic.get_timer()) is not None:
            self.timer = self.loop.call_at(due, self.expire, due)

    def deliver(self, stream: int, data: bytes, finished: bool) -> None:
        if data:
            self.inboxes[stream].put_nowait(data)
        if finished:
            self.inboxes[stream].put_nowait(b"")

    def handle(self, event: events.QuicEvent) -> None:
        if isinstance(event, events.PingAcknowledged):
            self.confirmed.set()
        elif isinstance(event, events.HandshakeCompleted):
            self.resumed = event.session_resumed
        elif isinstance(event, events.ConnectionTerminated):
            self.reason = describe(event)
            for inbox in self.inboxes.values():
                inbox.put_nowait(Broken(self.reason))
        elif isinstance(event, events.StreamReset):
            self.inboxes[event.stream_id].put_nowait(Broken(f"code {event.error_code}"))
        elif self.http:
            for part in self.http.handle_event(event):
                if isinstance(part, DataReceived):
                    self.deliver(part.stream_id, part.data, part.stream_ended)
                elif isinstance(part, HeadersReceived):
                    status = dict(part.headers)[b":status"]
                    self.deliver(part.stream_id, status, part.stream_ended)
        elif isinstance(event, events.StreamDataReceived):
            self.deliver(event.stream_id, event.data, event.end_stream)


def describe(end: events.ConnectionTerminated) -> str:
    """Names a close as Homing's client would."""
    if end.reason_phrase == "Stateless reset":
        return "Reset"
    layer = "Application" if end.frame_type is None else "Transport"
    return f"{layer} {{ code: {end.error_code}, reason: {end.reason_phrase!r} }}"
