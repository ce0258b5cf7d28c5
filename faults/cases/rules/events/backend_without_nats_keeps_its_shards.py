import time
from concurrent.futures import ThreadPoolExecutor

from faults.kit.dispatch import App, add_backend, start
from rig.case import case, expect, need
from rig.fleet import wait_ready
from rig.network import cut_tcp

DRIVERS = [f"driver{it}" for it in range(12)]


@case()
def backend_without_nats_keeps_its_shards(control: bool) -> None:
    """A backend with no phone is cut from NATS, while a program watches `homing.>`. In the control it is not cut."""
    fleet, dispatcher = start()
    wait_ready(add_backend(fleet, "backend.weight=0").start())
    dispatcher.follow(">")
    for driver in DRIVERS:
        App(fleet, driver).do("listen", "ping")
        need(dispatcher.settle(f"update.{driver}", Sequence=1) == "read", "unread")
    if not control:
        cut_tcp([4222], "127.0.2.2")
    time.sleep(15)

    def is_read(driver: str) -> bool:
        tries = (dispatcher.ask(f"update.{driver}", "", 2, Sequence=2) for _ in "12345")
        return any(it["result"] == "read" for it in tries)

    with ThreadPoolExecutor(len(DRIVERS)) as pool:
        unread = [*pool.map(is_read, DRIVERS)].count(False)
    expect(not unread, f"25 s after the cut, {unread} of 12 drivers get no update")
