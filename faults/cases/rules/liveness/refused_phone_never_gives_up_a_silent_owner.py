"""A phone that hears a serving balancer gives up a silent owner, though no backend admits its second session."""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet, addresses, setting, wait_ready
from rig.network import cut
from rig.process import Probe

PHONES, PATIENCE = 40, 36


@case()
def refused_phone_never_gives_up_a_silent_owner(control: bool) -> None:
    """The owner is cut off, the other backend is full, and three of five balancers on one address
    are paused. In the control none is."""
    fleet = Fleet(seeds=5).start(5, 1, shared=PUBLIC)
    phones = [Probe("phone", "fleet.test:4433", fleet.ca) for _ in range(PHONES)]
    for n, phone in enumerate(phones, 1):
        wifi = f"network wifi 127.10.0.{n} 127.0.0.1"
        phone.do(wifi, "switch_to wifi", "session", "echo 10")
    wait_ready(fleet.backend(*setting("backend.max_sessions=1")).start())
    time.sleep(2)

    cut([fleet.backends[0].ip], addresses(fleet.balancers))
    for balancer in [] if control else fleet.balancers[:3]:
        balancer.pause()
    with ThreadPoolExecutor(PHONES) as pool:
        answers = list(pool.map(lambda it: it.ask("echo 10", PATIENCE), phones))
    hung = sum(it.startswith("no answer") for it in answers)
    expect(not hung, f"{hung} of {PHONES} phones had no error after {PATIENCE} s")
