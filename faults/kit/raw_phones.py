"""Couriers on aioquic, from docs/courier-protocol.md."""

import re
import selectors
import socket
import struct
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection

from rig.fleet import Fleet, Node

ADDRESS = "127.0.0.1", 4433
RECEIPT = 0


def memory_mib(node: Node, field: str = "VmRSS") -> int:
    status = Path(f"/proc/{node.process.child.pid}/status").read_text()
    return int(re.findall(rf"{field}:\s*(\d+)", status)[0]) // 1024


def short(text: str) -> bytes:
    return bytes([len(text.encode())]) + text.encode()


def heading(
    delivery: str,
    size: int,
    name: str = "",
    headers: Mapping[str, str] = {},
    end: bytes = b"\0\0",
) -> bytes:
    fields = (
        short(delivery) + struct.pack(">Q", size) + short(name) + bytes([len(headers)])
    )
    for text in (it.encode() for pair in headers.items() for it in pair):
        fields += struct.pack(">H", len(text)) + text
    return b"\0" + struct.pack(">H", len(fields + end)) + fields + end


def service(name: str) -> bytes:
    return bytes(3) + short(name)


class Phone:
    """It does nothing until it is given to `pump`."""

    def __init__(
        self,
        fleet: Fleet,
        token: str | None,
        alpn: str = "homing/courier",
        **settings: Any,
    ) -> None:
        config = QuicConfiguration(
            alpn_protocols=[alpn],
            server_name="localhost",
            idle_timeout=170,
            **settings,
        )
        config.load_verify_locations(str(fleet.ca))
        self.quic = QuicConnection(configuration=config)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setblocking(False)
        self.quic.connect(ADDRESS, now=time.monotonic())
        self.is_due = True
        if token is not None:
            self.greet(token)
        self.got: dict[int, bytes] = defaultdict(bytes)
        # Each ended stream's code, or RECEIPT if it was finished.
        self.ends: dict[int, int] = {}
        self.closed: int | None = None

    def greet(self, token: str) -> None:
        self.tell(1, b"\1" + struct.pack(">H", len(token)) + token.encode())
        self.quic.send_stream_data(4, bytes(32))

    def tell(self, kind: int, body: bytes) -> None:
        self.quic.send_stream_data(
            0, bytes([kind]) + struct.pack(">I", len(body)) + body
        )
        self.is_due = True

    def open(self, data: bytes, is_whole: bool = True) -> int:
        stream = self.quic.get_next_available_stream_id()
        self.quic.send_stream_data(stream, data, end_stream=is_whole)
        self.is_due = True
        return stream

    def is_welcome(self) -> bool:
        return self.got[0][:1] == b"\2"

    def is_quiet(self) -> bool:
        """It has nothing in flight, or has been closed."""
        is_idle = not self.is_due and not self.quic._loss.bytes_in_flight
        return self.closed is not None or is_idle

    def is_settled(self) -> bool:
        """It has been welcomed and has nothing in flight, or has been closed."""
        return self.closed is not None or (self.is_welcome() and self.is_quiet())

    def ask(self, data: bytes, seconds: float = 20) -> int | None:
        stream = self.open(data)
        pump([self], lambda: stream in self.ends or self.closed is not None, seconds)
        return self.ends.get(stream)

    def step(self) -> None:
        self.is_due = False
        try:
            while True:
                self.quic.receive_datagram(
                    self.socket.recv(2000), ADDRESS, time.monotonic()
                )
        except BlockingIOError:
            pass
        if (timer := self.quic.get_timer()) is not None and time.monotonic() >= timer:
            self.quic.handle_timer(time.monotonic())
        while event := self.quic.next_event():
            if isinstance(event, events.StreamReset):
                self.ends[event.stream_id] = event.error_code
            elif isinstance(event, events.StreamDataReceived):
                self.got[event.stream_id] += event.data
                if event.end_stream:
                    self.ends[event.stream_id] = RECEIPT
            elif isinstance(event, events.ConnectionTerminated):
                self.closed = event.error_code
        for data, _ in self.quic.datagrams_to_send(time.monotonic()):
            self.socket.sendto(data, ADDRESS)
        self.timer = self.quic.get_timer()


def pump(phones: Sequence[Phone], done: Callable[[], object], seconds: float) -> bool:
    """Runs the phones until `done`, and says whether that came in time."""
    end = time.monotonic() + seconds
    with selectors.DefaultSelector() as selector:
        for phone in phones:
            selector.register(phone.socket, selectors.EVENT_READ, phone)
        while (now := time.monotonic()) < end:
            for phone in phones:
                if phone.is_due or (phone.timer is not None and now >= phone.timer):
                    phone.step()
            if done():
                return True
            for key, _ in selector.select(0.002):
                key.data.is_due = True
    return False
