"""NATS 2.9 drops a hung backend only once its socket is full, and filler must never cross a route."""

import time
from concurrent.futures import ThreadPoolExecutor

from faults.kit.dispatch import Dispatcher, start
from rig.case import case, expect
from rig.fleet import setting, wait_ready
from rig.nats import OLD, Nats, join
from rig.process import HOMING


@case()
def old_nats_keeps_a_lone_hung_backend(control: bool) -> None:
    """The only backend on the dispatcher's server is paused, and requests trickle in. In the control it runs."""
    near, far = join(Nats(0, program=OLD), Nats(1, program=OLD))
    fleet, dispatcher = start(server=near)
    table = setting(f'dispatch.nats="{far.url}"')
    wait_ready(fleet.backend(*table, program=HOMING).start())
    if not control:
        fleet.backends[0].pause()

    def is_lost(seconds: float) -> bool:
        answer = dispatcher.ask("update.ann", "", seconds, Sequence="none")
        return bool(answer["result"] == "no answer")

    end = time.monotonic() + 15
    while time.monotonic() < end:
        is_lost(0.1)
        time.sleep(0.1)
    with ThreadPoolExecutor(40) as pool:
        lost = sum(pool.map(is_lost, [10] * 40))
    expect(not lost, f"{lost} of 40 requests get no answer")


@case()
def filler_reaches_a_far_watcher(control: bool) -> None:
    """One of a server's two backends is paused, while a program on another watches `homing.>`. In the control both run."""
    near, far = join(Nats(0, program=OLD), Nats(1, program=OLD))
    fleet, _ = start(2, server=near)
    heard = Dispatcher(far.url).follow(">")
    time.sleep(2)
    if not control:
        fleet.backends[0].pause()
    time.sleep(10)
    expect(max(len(it.data) for it in heard) < 10_000, "filler crosses the route")
