"""A backend with a withdrawn token key must learn that before it serves, however long it has waited for a balancer."""

import secrets
import time

from faults.kit.token_keys import load_keys, record_keys, stays_out
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.process import HOMING, Probe


@case()
def backend_that_joins_late_admits_a_withdrawn_token(control: bool) -> None:
    """It starts 10 s before the balancer, and in the control after it. The backend that withdrew the key runs throughout."""
    fleet = Fleet().start(1, 2, PUBLIC, HOMING)
    [balancer], (witness, away) = fleet.balancers, fleet.backends
    withdrawn = [fleet.token(f"former{n}") for n in range(12)]
    away.kill()
    new = secrets.token_hex(32)
    load_keys(witness, new)
    record_keys(fleet, new)
    good = [fleet.token(f"driver{n}") for n in range(12)]
    balancer.kill()
    first, second = (balancer, away) if control else (away, balancer)
    first.start()
    time.sleep(10)
    second.start()
    wait_ready(balancer)
    thieves, drivers = (
        [Probe("bare-courier", PUBLIC, fleet.ca, it) for it in tokens]
        for tokens in (withdrawn, good)
    )
    for app in thieves + drivers:
        app.tell("ping")
    admitted, served = (
        sum((it.line(20) or "").startswith("ok") for it in apps)
        for apps in (thieves, drivers)
    )
    need(stays_out(away, 15), "it never learns that the key was withdrawn")
    expect(
        (admitted, served) == (0, 12),
        f"{admitted} of 12 withdrawn tokens were admitted, and {12 - served} of 12 good ones refused",
    )
