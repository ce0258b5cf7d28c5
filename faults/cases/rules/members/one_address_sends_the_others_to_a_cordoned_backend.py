"""A backend that refuses one address still has room for the others, so a cordoned one must not get them."""

import time

from rig.case import case, expect, need, until
from rig.fleet import Fleet, setting, wait_ready
from rig.stock import Stock, public


@case()
def one_address_sends_the_others_to_a_cordoned_backend(control: bool) -> None:
    """One address holds 32 of a backend's 40 sessions, and four others then dial. In the control each has its own."""
    fleet = Fleet().start(1, 1, settings=["backend.max_sessions=40"])
    [backend] = fleet.backends
    cordoned = fleet.backend(*setting("backend.weight=0")).start()
    wait_ready(cordoned)

    def dial(host: int) -> None:
        phone = Stock(fleet, public(1), source=f"127.0.8.{host}")
        phone.gap = 20
        need(until(lambda: phone.echoes, 10), "a phone is not served")

    for n in range(32):
        dial(100 + n * control)
    time.sleep(2)
    for host in range(10, 14):
        dial(host)
    time.sleep(2)
    strays = cordoned.metric("homing_sessions ")
    expect(
        not strays and backend.is_ready(),
        f"the cordoned backend took {strays:.0f} of 4 sessions, and the one with room says {backend.get('/ready')}",
    )


@case()
def fleet_that_refuses_a_proxy_says_ready(control: bool) -> None:
    """One address, as a proxy's, dials 9 of the only backend's 10 sessions. In the control each phone has its own."""
    fleet = Fleet().start(1, 1, settings=["backend.max_sessions=10"])
    [backend] = fleet.backends
    phones = []
    for n in range(9):
        phones.append(Stock(fleet, public(1), source=f"127.0.8.{100 + n * control}"))
        until(
            lambda: phones[-1].echoes or phones[-1].ended, 30 if n < 8 or control else 5
        )
    need(all(it.echoes for it in phones[:8]), "a phone within the share is not served")

    def says_ready() -> bool:
        return backend.is_ready() and not fleet.homing("status", check=False).returncode

    is_right = phones[8].echoes or not until(says_ready, 15, 0.5)
    expect(is_right, "a phone is refused while the fleet says ready")
