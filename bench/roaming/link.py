"""An emulated link for a `Device`: a process that passes IP packets between two TUN interfaces.

It stands in for netem, which not every kernel has, and it can sleep as a cellular radio does.
"""

import fcntl
import json
import os
import random
import select
import struct
import sys
import time
from collections import deque
from dataclasses import asdict, dataclass, replace

from rig.case import need
from rig.network import Device
from rig.process import Process, sh

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
# A radio idles after this long, takes this long to wake, and is paged this often.
IDLE, WAKE, PAGING = 10, 0.26, 1.28


@dataclass(frozen=True)
class Conditions:
    """They hold each way. Times are in seconds, and jitter keeps the packets' order."""

    rtt: float
    kbit: float
    jitter: float = 0
    loss: float = 0
    queue: float = 0.2
    sleeps: bool = False


class Link:
    """The device is 10.METRIC.NUMBER.2, and has a default route with that metric."""

    def __init__(
        self, device: Device, name: str, metric: int, number: int, first: Conditions
    ) -> None:
        self.name, self.subnet = f"{name}{number}", f"10.{metric}.{number}"
        outer, inner, self.conditions = f"to-{self.name}", self.name, first
        self.process = Process("link", sys.executable, "-B", __file__, inner, outer)
        need(self.process.line(60), "the link did not start")
        self.set()
        sh(f"""sysctl -qw net.ipv6.conf.{outer}.disable_ipv6=1
            ip address add {self.subnet}.1/24 dev {outer}; ip link set {outer} up
            ip link set {inner} netns {device.pid} name {name}""")
        device.sh(f"""sysctl -qw net.ipv6.conf.{name}.disable_ipv6=1 net.ipv4.conf.{name}.rp_filter=2
            ip address add {self.subnet}.2/24 dev {name}; ip link set {name} up
            ip route add default via {self.subnet}.1 metric {metric}""")

    def set(self, **changes: float) -> None:
        self.conditions = replace(self.conditions, **changes)  # type: ignore[arg-type]
        self.process.tell(json.dumps(asdict(self.conditions)))

    def bytes(self) -> int:
        with open("/proc/net/dev") as table:
            [row] = (row.split() for row in table if f"to-{self.name}:" in row)
        return int(row[1]) + int(row[9])


class Lane:
    def __init__(self, inlet: int, outlet: int) -> None:
        self.inlet, self.outlet = inlet, outlet
        self.busy_until, self.flying = 0.0, deque[tuple[float, bytes]]()

    def take(self, now: float, link: Conditions) -> None:
        packet, start = os.read(self.inlet, 2000), max(now, self.busy_until)
        if start - now <= link.queue:
            self.busy_until = start + len(packet) * 8 / link.kbit / 1000
            if random.random() >= link.loss:
                delay = link.rtt / 2 + random.uniform(0, link.jitter)
                self.flying.append((self.busy_until + delay, packet))

    def deliver(self, now: float) -> None:
        while self.flying and self.flying[0][0] <= now:
            os.write(self.outlet, self.flying.popleft()[1])


def open_tun(name: str) -> int:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(
        tun, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADER)
    )
    return tun


def emulate(inner: int, outer: int) -> None:
    print("ready", flush=True)
    up, down, last_used, awake_at = Lane(inner, outer), Lane(outer, inner), 0.0, 0.0
    link = Conditions(0, 1)
    while True:
        due = [lane.flying[0][0] for lane in (up, down) if lane.flying]
        wait = max(0, min(due) - time.monotonic()) if due else None
        readable = select.select([0, inner, outer], [], [], wait)[0]
        now = time.monotonic()
        if 0 in readable:
            link = Conditions(**json.loads(os.read(0, 65536).splitlines()[-1]))
        for lane in up, down:
            if lane.inlet in readable:
                if link.sleeps and now - last_used > IDLE:
                    awake_at = now + WAKE + random.uniform(0, PAGING) * (lane is down)
                last_used = now
                lane.take(max(now, awake_at), link)
            lane.deliver(now)


if __name__ == "__main__":
    emulate(*map(open_tun, sys.argv[1:]))
