"""Phones heed the doubts of another release's balancers."""

import time
from pathlib import Path

from rig.case import case, expect, say
from rig.fleet import PUBLIC, Fleet, addresses, wait_ready
from rig.network import cut
from rig.process import HOMING, Probe, Process, release

LAST = "cf46680e"


class Phone(Probe):
    def __init__(self, program: Path, fleet: Fleet) -> None:
        Process.__init__(self, "phone", program, "phone", "fleet.test:4433", fleet.ca)


def lose_the_owner(balancer: Path, app: Path, quorum: int) -> None:
    """The owner is paused for 7 s, and later lost in silence. One balancer runs."""
    fleet = Fleet(seeds=2 * quorum - 1)
    fleet.balancer(listen=PUBLIC).argv[0] = balancer
    owner = fleet.backend()
    wait_ready(*[it.start() for it in fleet.nodes])
    phone = Phone(app, fleet)
    phone.do("network wifi 127.10.0.1 127.0.0.1", "switch_to wifi", "session")
    phone.do("echo 10")
    wait_ready(fleet.backend().start())
    owner.pause()
    phone.tell("echo 10")
    time.sleep(7)
    owner.resume()
    expect((phone.line(3) or "").startswith("ok"), "a pause ended the session")
    time.sleep(1.5)

    cut([owner.ip], addresses(fleet.balancers))
    began = time.monotonic()
    answer = phone.ask("echo 10", 15)
    say(f"{answer}, after {time.monotonic() - began:.1f} s")
    expect(answer.startswith("error"), f"a lost owner's phone got {answer}")
    phone.do("session", "echo 10")


@case()
def released_app_misses_long_doubts(control: bool) -> None:
    """There is no quorum, so only doubts can end its session. The control's app is of this release."""
    app = HOMING.with_name("fault-probe") if control else release(LAST, "fault-probe")
    lose_the_owner(HOMING, app, quorum=2)


@case()
def app_hangs_behind_released_balancers(control: bool) -> None:
    """They send no long doubts, so it needs their reset. The control's balancer is of this release."""
    balancer = HOMING if control else release(LAST)
    lose_the_owner(balancer, HOMING.with_name("fault-probe"), quorum=1)
