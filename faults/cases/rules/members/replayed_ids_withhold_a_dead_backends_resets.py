"""An onlooker replays IDs of a backend's earlier runs, and the backend is killed."""

import itertools
import socket
import threading
import time

from rig.case import case, expect, until
from rig.fleet import Fleet, setting, wait_ready
from rig.stock import Stock, public

# A balancer keeps 32 runs of a worker.
RUNS = 40
# A stall of the onlooker lets the balancer prove a death, so one kill shows too little.
KILLS = 20


class Insistent(Stock):
    def has_heard(self) -> bool:
        return bool(self.echoes or self.ended)

    def call(self) -> bool:
        """Sends another record, and says whether the session has ended."""
        self.awaited, self.last_echo = b"", 0.0
        return bool(self.ended)


@case()
def replayed_ids_withhold_a_dead_backends_resets(control: bool) -> None:
    """Two balancers of three run. The control replays a single ID as often."""
    fleet = Fleet(3).start(2, 1)
    # A cordoned backend keeps the balancers in touch.
    spare = fleet.backend(*setting("backend.weight=0"))
    wait_ready(spare.start())
    owner = fleet.backends[0]

    def dial_the_owner() -> Insistent:
        for _ in range(20):
            before, phone = (
                spare.metric("homing_sessions_started"),
                Insistent(fleet, public(1)),
            )
            until(phone.has_heard, 5)
            if phone.echoes and spare.metric("homing_sessions_started") == before:
                return phone
            phone.ended = time.monotonic()
            time.sleep(0.2)
        raise RuntimeError("no phone reaches the backend")

    seen = []
    for _ in range(RUNS):
        phone = dial_the_owner()
        phone.ended = time.monotonic()
        seen.append(b"\x40" + phone.quic._peer_cid.cid + bytes(30))
        owner.kill()
        wait_ready(owner.start())

    def replay() -> None:
        """At most 500 small packets a second, to each balancer."""
        onlooker = socket.socket(type=socket.SOCK_DGRAM)
        for packet in itertools.cycle(seen[:1] if control else seen):
            if is_replaying.wait():
                onlooker.sendto(packet, public(1))
                onlooker.sendto(packet, public(2))
                time.sleep(0.002)

    is_replaying = threading.Event()
    threading.Thread(target=replay, daemon=True).start()
    for _ in range(KILLS):
        # A balancer keeps deaths only in memory.
        for balancer in fleet.balancers:
            balancer.kill()
        wait_ready(*(it.start() for it in fleet.balancers))
        phone = dial_the_owner()
        is_replaying.set()
        owner.kill()
        expect(
            until(phone.call, 3, 0.2), "a killed backend's phone gets no reset in 3 s"
        )
        is_replaying.clear()
        wait_ready(owner.start())
