"""In an outage of the ledger, new phones must not be left on a backend that admits nobody while another serves."""

import time

from rig.case import case, expect, say
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, Probe


@case()
def holding_backend_takes_new_phones_in_an_outage(control: bool) -> None:
    """One of two backends with no NATS dies in the outage, and is started again. In the control it stays down."""
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 2, PUBLIC, HOMING)
    tokens = [fleet.token(f"driver{n}") for n in range(20)]
    ledger.kill()
    time.sleep(10)
    fleet.backends[1].kill()
    if not control:
        fleet.backends[1].start()
    time.sleep(3)
    apps = [Probe("bare-courier", PUBLIC, fleet.ca, it) for it in tokens]
    for app in apps:
        app.tell("ping")
    end = time.monotonic() + 35
    answers = [it.line(max(0.1, end - time.monotonic())) or "none" for it in apps]
    say(answers)
    stuck = sum(not it.startswith("ok") for it in answers)
    expect(not stuck, f"{stuck} of 20 new phones had no ping answered in 35 s")
