"""A session must end when its token expires, on a backend whose clock is right by then."""

import time

from faults.kit.clocks import Clock
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.process import HOMING, Probe


@case()
def token_outlives_a_corrected_clock(control: bool) -> None:
    """The clock is a day behind as the session opens, and is then stepped. The control steps it first."""
    fleet = Fleet()
    balancer = fleet.balancer(listen=PUBLIC).start()
    backend = fleet.backend(program=HOMING)
    clock = Clock(backend, -86400)
    wait_ready(backend.start(), balancer)
    if control:
        clock.set(0)
    token = fleet.homing("token", "ann", "--valid", "10s").stdout.strip()
    app = Probe("bare-courier", PUBLIC, fleet.ca, token)
    app.do("ping")
    clock.set(0)
    time.sleep(30)

    late = Probe("bare-courier", PUBLIC, fleet.ca, token)
    need("expired" in late.ask("ping", 20), "the backend's clock is not right")
    expect(
        not app.does("upload parcel", 20),
        "20 s after its token expired by the backend's own clock, a session got a receipt",
    )
