"""Balancers that restart during a cut, and must not forget the nodes beyond it."""

import asyncio
import json
import time
from collections.abc import Callable
from dataclasses import dataclass

import nats

from faults.cases.dispatch import BACKENDS_WAY
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, Node, addresses, drain, setting, wait_ready
from rig.nats import Nats
from rig.network import cut, drop
from rig.process import HOMING, Probe

DISPATCH = setting(f'dispatch.nats="nats://{BACKENDS_WAY}:4222"')
SHORT_DRAIN = setting('balancer.drain="3s"')
SERVER = "nats://127.0.0.1:4222"


@dataclass
class Zones:
    """The near zone has two balancers and a backend. The far one has one of each, and no NATS."""

    fleet: Fleet
    near: list[Node]
    far: list[Node]

    def cut(self) -> None:
        cut(addresses(self.far), addresses(self.near))

    def wait_for_verdict(self) -> None:
        log = self.fleet.balancers[0].process.log
        need(
            until(lambda: "is silent:" in log(), 60), "the backend is not declared dead"
        )


def ask_after(fault: Callable[[Zones], None], seeds: int, seconds: int) -> None:
    """After the fault, the far zone serves Ann, and dispatch asks the near one about her for `seconds`."""
    Nats().start()
    fleet = Fleet(seeds=seeds)
    for listen in None, None, PUBLIC:
        fleet.balancer(*SHORT_DRAIN, listen=listen).start()
    near, far = fleet.backend(*DISPATCH, program=HOMING), fleet.backend(program=HOMING)
    wait_ready(near.start(), far.start(), *fleet.balancers)

    async def ask() -> None:
        dispatcher, end = await nats.connect(SERVER), time.monotonic() + seconds
        while time.monotonic() < end:
            answer = await dispatcher.request("homing.update.ann", b"", 30)
            is_offline = json.loads(answer.data)["result"] == "offline"
            expect(not is_offline, "a driver who is served is offline")
            await asyncio.sleep(0.5)

    is_joined = until(lambda: near.metric("homing_dispatch_connected "), 30)
    need(is_joined, "the backend did not join NATS")
    time.sleep(3)
    near_zone, far_zone = [*fleet.balancers[:2], near], [fleet.balancers[2], far]
    fault(Zones(fleet, near_zone, far_zone))
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping")
    asyncio.run(ask())


@case()
def rolling_restart_forgets_a_zone(control: bool) -> None:
    """The near balancers are drained and started one by one during a cut. The control has no cut."""

    def fault(zones: Zones) -> None:
        if not control:
            zones.cut()
        for balancer in zones.near[:2]:
            drain(balancer)
            wait_ready(balancer.start())

    ask_after(fault, seeds=3, seconds=30)


@case()
def new_backend_hides_a_zone(control: bool) -> None:
    """A balancer restarts during a cut, and a backend is then added beside it. The control has no cut."""

    def fault(zones: Zones) -> None:
        added = zones.fleet.backend(*DISPATCH, program=HOMING)
        zones.near.append(added)
        if not control:
            zones.cut()
        drain(zones.near[0])
        wait_ready(zones.near[0].start())
        # By then it has given up the nodes that it has not heard.
        time.sleep(16)
        wait_ready(added.start())

    ask_after(fault, seeds=3, seconds=25)


@case()
def idle_listed_balancer_hides_a_zone(control: bool) -> None:
    """A listed balancer never runs, and the near ones are down for a while in a cut. The control does not list it."""

    def fault(zones: Zones) -> None:
        zones.cut()
        for balancer in zones.near[:2]:
            balancer.process.kill()
        for balancer in zones.near[:2]:
            # No count is recent when the first starts, and the backend trusts it when the second does.
            time.sleep(14)
            balancer.start()

    ask_after(fault, seeds=3 if control else 4, seconds=25)


@case(tries=3)
def drained_balancer_returns_beyond_a_cut(control: bool) -> None:
    """An unlisted balancer drains just before a cut, and starts again beyond it. The control has no cut."""

    def fault(zones: Zones) -> None:
        drain(zones.far[0])
        if not control:
            zones.cut()
        wait_ready(zones.far[0].start())

    ask_after(fault, seeds=2, seconds=40)


@case(tries=3)
def wiped_balancers_forget_a_zone(control: bool) -> None:
    """The near balancers lose their disks during a cut, and later restart. The control lists the far one."""

    def fault(zones: Zones) -> None:
        zones.cut()
        zones.wait_for_verdict()
        for loses_disk in True, False:
            for balancer in zones.near[:2]:
                balancer.process.kill()
                if loses_disk:
                    balancer.lose_state()
                wait_ready(balancer.start())
            if loses_disk:
                # By then each has a count of its own.
                time.sleep(20)

    ask_after(fault, seeds=3 if control else 2, seconds=40)


@case(tries=3)
def new_balancer_hides_an_unlisted_zone(control: bool) -> None:
    """In a cut, the near balancers return late with empty disks, beside a new one. The control lists the far one."""

    def fault(zones: Zones) -> None:
        old, added = zones.near[:2], zones.fleet.balancer()
        zones.near.append(added)
        zones.cut()
        for balancer in old:
            balancer.process.kill()
            balancer.lose_state()
        # By then no count is recent.
        time.sleep(14)
        for balancer in *old, added:
            balancer.start()

    ask_after(fault, seeds=3 if control else 2, seconds=40)


async def is_offline_within(seconds: int) -> bool:
    """Whether dispatch comes to say so of Ann, who has no session."""
    dispatcher, end = await nats.connect(SERVER), time.monotonic() + seconds
    while time.monotonic() < end:
        answer = await dispatcher.request("homing.update.ann", b"", 30)
        if json.loads(answer.data)["result"] == "offline":
            return True
        await asyncio.sleep(0.5)
    return False


@case(tries=3)
def crashed_balancer_is_passed_on(control: bool) -> None:
    """A balancer crashes. The other's successor loses a backend, and restarts. In the control the first one drains."""
    Nats().start()
    fleet = Fleet()
    old, crashed, successor = (fleet.balancer(*SHORT_DRAIN) for _ in range(3))
    kept, lost = (fleet.backend(*DISPATCH, program=HOMING) for _ in range(2))
    wait_ready(old.start(), crashed.start(), kept.start(), lost.start())
    is_joined = until(lambda: kept.metric("homing_dispatch_connected "), 30)
    need(is_joined, "the backend did not join NATS")
    need(asyncio.run(is_offline_within(60)), "the whole fleet gives no answer")
    time.sleep(3)
    if control:
        drain(crashed)
    else:
        crashed.process.kill()
    # By then no node tells a new balancer of its address.
    time.sleep(15)
    wait_ready(successor.start())
    drain(old)
    # By then the successor has a count of its own.
    time.sleep(20)
    drop(f"ip daddr {lost.ip}")
    lost.process.kill()
    # By then the backend has been declared dead.
    time.sleep(17)
    drain(successor)
    successor.start()
    is_answered = asyncio.run(is_offline_within(30))
    expect(is_answered, "answers stay unknown with nothing cut")
