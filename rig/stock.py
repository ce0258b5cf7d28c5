"""Phones on aioquic, which know nothing of Homing."""

import os
import select
import socket
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any

from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection

from rig.case import need, until
from rig.fleet import Fleet

SOURCE = "127.0.8.1"
# aioquic is told this one address, whichever balancer the phone is given to.
SERVER = "fleet", 4433
ONLOOKER = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)


def public(balancer: int) -> tuple[str, int]:
    return f"127.0.9.{balancer}", 4433


class Stock(threading.Thread):
    """While it is `talking`, it sends a record on one stream, and the next one `gap` seconds after the echo.

    It takes replies from any address. The balancers then look as if they had one, behind a router
    that gives this phone to the balancer at `address`.
    """

    # Whether it sends a second record when the first is acknowledged, but no echo comes.
    speaks_again = True

    def __init__(
        self,
        fleet: Fleet,
        address: tuple[str, int],
        idle: int = 60,
        source: str = SOURCE,
    ) -> None:
        super().__init__(daemon=True)
        config = QuicConfiguration(
            alpn_protocols=["echo"], server_name="localhost", idle_timeout=idle
        )
        config.load_verify_locations(str(fleet.ca))
        self.quic, self.address = QuicConnection(configuration=config), address
        six = ":" in address[0]
        family = socket.AF_INET6 if six else socket.AF_INET
        self.socket = socket.socket(family, socket.SOCK_DGRAM)
        self.socket.bind(("::" if six else source, 0))
        self.connected, self.echoes, self.last_echo = False, 0, 0.0
        self.ended: float | None = None
        self.awaited, self.talking, self.gap = b"", True, 0.2
        # If set, an onlooker sends a copy of each datagram here, just ahead of the original.
        self.raced_to: tuple[str, int] | None = None
        self.start()

    def run(self) -> None:
        quic, last_sent = self.quic, 0.0
        quic.connect(SERVER, now=time.monotonic())
        while not self.ended:
            now = time.monotonic()
            is_due = not self.awaited and now >= self.last_echo + self.gap
            # A fault can fall between a record's acknowledgement and its echo. The phone would then
            # never send the packet that a reset answers.
            is_stuck = len(self.awaited) == 8 and not quic._loss.bytes_in_flight
            is_due |= self.speaks_again and is_stuck and now > last_sent + 2
            if self.connected and self.talking and is_due:
                self.awaited += (record := os.urandom(8))
                quic.send_stream_data(0, record)
            for data, _ in quic.datagrams_to_send(now):
                last_sent = now
                if self.raced_to:
                    ONLOOKER.sendto(data, self.raced_to)
                    time.sleep(0.02)
                self.socket.sendto(data, self.address)
            wait = min((quic.get_timer() or now + 1) - now, 0.05)
            if select.select([self.socket], [], [], max(0, wait))[0]:
                self.receive(self.socket.recv(2000))
            now = time.monotonic()
            if (timer := quic.get_timer()) is not None and now >= timer:
                quic.handle_timer(now)
            while event := quic.next_event():
                self.handle(event, now)

    def note_losses(self) -> Callable[[], list[float]]:
        """Gives a way to ask when it sent each packet that the acknowledgements have since shown to be lost."""
        recovery: Any = self.quic._loss
        declare, acknowledge = recovery._on_packets_lost, recovery.on_ack_received
        suspects: list[Any] = []
        arrived: set[int] = set()

        def on_lost(*, packets: Iterable[object], **rest: Any) -> None:
            listed = list(packets)
            suspects.extend(listed)
            declare(packets=listed, **rest)

        def on_ack(*, ack_rangeset: Iterable[range], **rest: Any) -> None:
            arrived.update(*ack_rangeset)
            acknowledge(ack_rangeset=ack_rangeset, **rest)

        def lost() -> list[float]:
            # aioquic also calls a packet lost when its acknowledgement is merely late.
            gaps = set(range(max(known := arrived.copy(), default=0))) - known
            return [it.sent_time for it in suspects if it.packet_number in gaps]

        recovery._on_packets_lost, recovery.on_ack_received = on_lost, on_ack
        return lost

    def receive(self, data: bytes) -> None:
        # aioquic does not act on stateless resets, so they are recognised here (RFC 9000, 10.3.1).
        if data[-16:] == self.quic._peer_cid.stateless_reset_token:
            self.ended = time.monotonic()
        else:
            self.quic.receive_datagram(data, SERVER, now=time.monotonic())

    def handle(self, event: events.QuicEvent, now: float) -> None:
        if isinstance(event, events.HandshakeCompleted):
            self.connected = True
        elif isinstance(event, events.ConnectionTerminated):
            self.ended = now
        elif isinstance(event, events.StreamDataReceived) and event.data:
            need(self.awaited.startswith(event.data), "an echo is wrong")
            self.awaited = self.awaited.removeprefix(event.data)
            if not self.awaited:
                self.echoes, self.last_echo = self.echoes + 1, now


def dial(fleet: Fleet, balancer: int, count: int, idle: int = 60) -> list[Stock]:
    return [Stock(fleet, public(balancer), idle) for _ in range(count)]


def wait_served(phones: list[Stock], echoes: int = 4) -> None:
    connected = until(lambda: all(it.echoes >= echoes for it in phones), 30)
    need(connected, "the phones did not connect")


def served_since(when: float, phones: Iterable[Stock]) -> int:
    return sum(it.last_echo > when for it in phones)


def need_served(phones: list[Stock]) -> None:
    """Makes sure that the fault has spared these phones."""
    now = time.monotonic()
    served = until(lambda: served_since(now, phones) == len(phones), 10)
    need(served, "the rest of the fleet does not serve")
