"""A pause of 7.5 s, which a session must survive, must not stop it for the rest of an outage of the ledger."""

import time

from rig.case import case, expect, say
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe


@case()
def short_pause_holds_a_backend_for_a_whole_outage(control: bool) -> None:
    """Two backends have no NATS. The pause begins 3 s into the outage, or in the control 12 s."""
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING)
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping")
    wait_ready(fleet.backend(program=HOMING).start())
    time.sleep(3)
    ledger.cut_off()
    time.sleep(12 if control else 3)
    fleet.backends[0].pause()
    time.sleep(7.5)
    fleet.backends[0].resume()
    is_served = app.does("ping", 35)
    say([it.get("/ready") for it in fleet.nodes])
    expect(is_served, "35 s after the pause, the phone is neither served nor moved")
