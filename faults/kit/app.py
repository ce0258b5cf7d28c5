"""An app on the phone library, whose token source reads the file `token`, and a network for it."""

import heapq
import itertools
import json
import select
import socket
import threading
import time
from pathlib import Path

from nats.aio.client import Client

from rig.case import given, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process

TOKEN = Path("token")
Address = tuple[str, int]


class App(Process):
    def __init__(
        self,
        fleet: Fleet,
        address: str = PUBLIC,
        token: Path = TOKEN,
        beside: Path = HOMING,
    ) -> None:
        program = beside.with_name("fault-app")
        super().__init__("app", program, address, fleet.ca, token)

    def ask(self, command: str, seconds: float = 20) -> str:
        """Gives `ok` and any value, `error` and its text, or `timeout`."""
        self.tell(f"{seconds} {command}")
        answer = self.line(seconds + 20)
        say(f"{command[:60]}: {answer and answer[:200]}")
        return given(answer, f"no answer to {command}")

    def do(self, command: str, seconds: float = 20) -> str:
        answer = self.ask(command, seconds)
        need(answer.startswith("ok"), f"{command[:60]}: {answer}")
        return answer[3:]


class Radio:
    """Passes datagrams between `address` and the fleet, as a NAT does, while it `has_coverage`. Its uplink takes `kbit` a second, and its downlink `down_kbit`."""

    def __init__(
        self,
        round_trip: float = 0.06,
        port: int = 5433,
        kbit: float = 1e9,
        down_kbit: float = 1e9,
        fleet: str = "127.0.0.1:4433",
    ) -> None:
        host, fleet_port = fleet.split(":")
        self.fleet, self.bytes_down = (host, int(fleet_port)), 0
        self.backs: dict[Address, socket.socket] = {}
        self.address, self.delay, self.has_coverage = (
            f"127.0.0.1:{port}",
            round_trip / 2,
            True,
        )
        self.front = socket.socket(type=socket.SOCK_DGRAM)
        self.front.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.front.bind(("127.0.0.1", port))
        threading.Thread(target=self.carry, args=[kbit, down_kbit], daemon=True).start()

    def rebind(self) -> None:
        """Gives each client a new port. What comes to an old one is lost."""
        self.backs = {}

    def carry(self, kbit: float, down_kbit: float) -> None:
        clients: dict[socket.socket, Address] = {}
        due: list[tuple[float, int, bytes, socket.socket, Address]] = []
        order, free_at = itertools.count(), {True: 0.0, False: 0.0}
        while True:
            wait = max(0, due[0][0] - time.monotonic()) if due else 1
            for inlet in select.select([self.front, *clients], [], [], wait)[0]:
                data, sender = inlet.recvfrom(2000)
                now, is_up, backs = time.monotonic(), inlet is self.front, self.backs
                is_mapped = is_up or inlet in backs.values()
                if not (self.has_coverage and is_mapped) or free_at[is_up] > now + 0.3:
                    continue
                takes = len(data) * 8 / (kbit if is_up else down_kbit) / 1000
                sent_at = free_at[is_up] = max(free_at[is_up], now) + takes
                self.bytes_down += 0 if is_up else len(data)
                if is_up and sender not in backs:
                    backs[sender] = socket.socket(type=socket.SOCK_DGRAM)
                    backs[sender].bind(("127.0.0.1", 0))
                    clients[backs[sender]] = sender
                way = (
                    (backs[sender], self.fleet)
                    if is_up
                    else (self.front, clients[inlet])
                )
                heapq.heappush(due, (sent_at + self.delay, next(order), data, *way))
            while due and due[0][0] <= time.monotonic():
                _, _, data, outlet, to = heapq.heappop(due)
                outlet.sendto(data, to)


async def push(dispatcher: Client, sequence: int, body: bytes, **more: str) -> str:
    headers = {
        "Homing-Sequence": str(sequence),
        **{f"Homing-{name}": it for name, it in more.items()},
    }
    reply = await dispatcher.request("homing.update.ann", body, 15, headers=headers)
    say(sequence, reply.data)
    return str(json.loads(reply.data)["result"])
