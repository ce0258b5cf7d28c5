"""In an outage of the ledger, sessions must be served again once a paused balancer is back."""

import time

from faults.kit.dispatch import start
from rig.case import case, expect, say
from rig.fleet import PUBLIC
from rig.postgres import Ledger
from rig.process import Probe


@case()
def balancers_pause_stops_the_fleet_in_an_outage(control: bool) -> None:
    """Two backends hear each other by NATS throughout. Their balancer pauses for 20 s, or in the control for 2 s."""
    fleet, _ = start(2, ledger=(ledger := Ledger()))
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping")
    ledger.kill()
    time.sleep(12)
    app.do("ping")
    fleet.balancers[0].pause()
    time.sleep(2 if control else 20)
    fleet.balancers[0].resume()
    time.sleep(3)
    new = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token("bob"))
    served = app.does("ping", 25), new.does("ping", 5)
    say([it.get("/ready") for it in fleet.nodes])
    expect(
        all(served), f"after the pause, the old and a new phone are served: {served}"
    )
