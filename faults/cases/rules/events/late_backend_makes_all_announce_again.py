import json
import time

from faults.kit.dispatch import App, add_backend, start
from rig.case import case, expect, need, until
from rig.fleet import wait_ready
from rig.nats import Nats


@case()
def late_backend_makes_all_announce_again(control: bool) -> None:
    """A backend with no phone stalls for 2 s, three times, and NATS loses nothing. In the control it runs."""
    fleet, dispatcher = start(server=Nats(more="ping_max: 30").start())
    wait_ready(idle := add_backend(fleet, "backend.weight=0").start())
    arrivals = dispatcher.follow("arrived.*")
    apps = [App(fleet, f"driver{it}") for it in range(5)]
    need(until(lambda: len(arrivals) >= len(apps), 30), "not all arrive")
    for _ in range(3):
        if not control:
            idle.pause()
            time.sleep(2)
            idle.resume()
        time.sleep(5)
    logs = "".join(it.process.log() for it in fleet.backends)
    need("lost NATS" not in logs and "is gone" not in logs, "there was a real gap")
    again = sum("again" in json.loads(it.data) for it in arrivals)
    expect(not again, f"another backend's 5 arrivals are repeated {again} times")
