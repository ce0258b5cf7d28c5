"""Two regions as in docs/regions.md, each 50 ms of round trip from the phones."""

import queue
import socket
import time
from pathlib import Path

from faults.kit.region_names import Region, one_fleet
from rig.fleet import ECHO
from rig.process import Probe, sh
from rig.slow_link import Address, background

EAST, WEST = "192.0.2.1", "192.0.2.2"
WIFI, CELL = "127.0.5.1", "127.0.6.1"


class Distance:
    """Delays each datagram, and gives each of the phone's networks an IP address of its own."""

    def __init__(self, front: Address, server: Address, one_way: float = 0.025) -> None:
        self.front = socket.socket(type=socket.SOCK_DGRAM)
        self.front.bind(front)
        self.one_way = one_way
        self.flying: queue.Queue[tuple[float, socket.socket, bytes, Address]] = (
            queue.Queue()
        )
        background(self.read_phones, server)
        background(self.land)

    def send(self, outlet: socket.socket, data: bytes, to: Address) -> None:
        self.flying.put((time.monotonic() + self.one_way, outlet, data, to))

    def land(self) -> None:
        while True:
            due, outlet, data, to = self.flying.get()
            time.sleep(max(0, due - time.monotonic()))
            outlet.sendto(data, to)

    def read_phones(self, server: Address) -> None:
        backs: dict[Address, socket.socket] = {}
        while True:
            data, phone = self.front.recvfrom(2000)
            if phone not in backs:
                backs[phone] = socket.socket(type=socket.SOCK_DGRAM)
                backs[phone].bind((f"127.{phone[0].partition('.')[2]}", 0))
                background(self.read_fleet, backs[phone], phone)
            self.send(backs[phone], data, server)

    def read_fleet(self, back: socket.socket, phone: Address) -> None:
        while True:
            self.send(self.front, back.recv(2000), phone)


def two_regions(bridges: bool = False, program: Path = ECHO) -> tuple[Region, Region]:
    """Their public addresses are EAST and WEST, on port 4433."""
    for n, public in enumerate((EAST, WEST), 1):
        sh(f"ip address add {public} dev lo")
        Distance((public, 4433), (f"127.0.9.{n}", 4433))
    by_tcp = [f"{it}:4433" if bridges else None for it in (EAST, WEST)]
    return one_fleet(("127.0.9.1:4433", "127.0.9.2:4433"), by_tcp, program=program)


def start_phone(region: Region) -> Probe:
    return Probe("phone", "fleet.test:4433", region.ca)
