import fcntl
import os
import queue
import struct
import time

from rig.case import case, expect, need, say
from rig.fleet import ECHO, Fleet, Node, wait_ready
from rig.network import Device
from rig.process import HOMING, sh
from rig.slow_link import background
from rig.stock import dial, wait_served


def tun(name: str) -> int:
    end = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(end, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))
    return end


def carry(source: int, target: int, delay: list[float]) -> None:
    waiting: queue.SimpleQueue[tuple[bytes, float]] = queue.SimpleQueue()

    def deliver() -> None:
        while True:
            packet, due = waiting.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(target, packet)

    background(deliver)
    while True:
        waiting.put((os.read(source, 2000), time.monotonic() + delay[0]))


@case()
def slow_backend_is_reset_while_it_serves(control: bool) -> None:
    """A backend's link loses nothing, and its queue grows to 3.2 s, or in the control to 2.4 s."""
    machine, near, far, delay = Device(), tun("near"), tun("far"), [0.0]
    sh(f"""ip link set far netns {machine.pid}; ip address add 10.1.0.1/24 dev near; ip link set near up
        ip address add 10.1.1.1 dev lo""")
    machine.sh(
        "ip address add 10.1.0.2/24 dev far; ip link set far up; ip route add default dev far"
    )
    background(carry, near, far, delay)
    background(carry, far, near, [0.0])
    fleet = Fleet(["10.1.0.1:4434"], network="10.1.0.0/16")
    balancer = Node(
        fleet.home,
        "balancer",
        "10.1.0.1:4434",
        HOMING,
        "balancer",
        "--listen",
        "127.0.9.1:4433",
    )
    slow = Node(
        fleet.home,
        "slow",
        "10.1.0.2:5000",
        *machine.enter,
        ECHO,
        "backend",
        admin_ip="10.1.0.2",
    )
    wait_ready(balancer.start(), slow.start())
    phones = dial(fleet, 1, 5)
    wait_served(phones)
    wait_ready(Node(fleet.home, "other", "10.1.1.1:5000", ECHO, "backend").start())

    for step in range(1, 25 if control else 33):
        delay[0] = step / 10
        time.sleep(0.2)
    slowed = time.monotonic()
    time.sleep(25)
    say(
        [
            (round(it.last_echo - slowed, 1), it.ended and round(it.ended - slowed, 1))
            for it in phones
        ]
    )
    need(
        all(it.last_echo > slowed + 5 for it in phones),
        "the slow backend did not serve",
    )
    ended = sum(bool(it.ended) for it in phones)
    expect(
        not ended,
        f"the balancer reset {ended} of 5 sessions while it was passing on their echoes",
    )
