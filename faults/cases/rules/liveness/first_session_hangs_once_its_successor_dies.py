"""A silent session waits for a port that only a handshake can find, and nothing dials one."""

import re
import time

from rig import network
from rig.case import case, expect, need, until
from rig.fleet import Fleet, addresses, wait_ready
from rig.process import Probe, run, sh

# Each phone changes network once, so many seconds after its backend's machine is lost.
MOVES = 10.0, 10.3, 10.6, 10.9, 11.2


class Phone(Probe):
    """Its app keeps sending on its first session."""

    def __init__(self, fleet: Fleet, number: int) -> None:
        super().__init__("phone", "fleet.test:4433", fleet.ca)
        self.subnet, self.moves_at = f"127.10.{number}", MOVES[number]
        self.do(f"network wifi {self.subnet}.1 127.0.9.1", "switch_to wifi")
        self.do("session", "echo 10", "upload")
        [self.first] = re.findall(r"Connected\((\w+)", self.log())

    def move(self) -> None:
        cell = f"network cell {self.subnet}.2 127.0.9.1"
        self.do("path_lost wifi", cell, "switch_to cell")

    def has_ended(self) -> bool:
        return f"Closed({self.first}" in self.log()


@case()
def first_session_hangs_once_its_successor_dies(control: bool) -> None:
    fleet = Fleet().start(1, 1)
    phones = [Phone(fleet, number) for number in range(len(MOVES))]
    lost, other = fleet.start(0, 1).backends
    time.sleep(1)

    mend = network.cut([lost.ip], addresses(fleet.balancers))
    lost.kill()
    since = time.monotonic()
    time.sleep(4)
    need(all(it.log().count("Connected(") > 1 for it in phones), "no second session")
    if not control:
        other.kill()
        other.start()
    for phone in phones:
        time.sleep(max(0, since + phone.moves_at - time.monotonic()))
        phone.move()

    until(lambda: all(it.has_ended() for it in phones), since + 16 - time.monotonic())
    if not (late := [it for it in phones if not it.has_ended()]):
        return
    # The machine is back with a new process, so any packet of those sessions would draw a reset.
    mend()
    wait_ready(lost.start())
    sources = ", ".join(f"{it.subnet}.0/24" for it in late)
    rule = f"type filter hook input priority 0; ip saddr {{ {sources} }} counter"
    run("nft", f"table inet sent {{ chain in {{ {rule}; }}; }}")
    until(lambda: all(it.has_ended() for it in late), 30)
    [packets] = re.findall(r"packets (\d+)", sh("nft list table inet sent"))
    expect(
        False,
        f"the phones that moved after {[it.moves_at for it in late]} s got no close in 16 s. "
        f"After {time.monotonic() - since:.0f} s, {sum(not it.has_ended() for it in late)} of those sessions "
        f"are still open, and those phones have sent {packets} packets since every node was ready again",
    )
