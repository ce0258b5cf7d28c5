"""An outage of the ledger must stop no session while a fleet is being upgraded."""

import time

from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe, release


@case()
def mixed_fleet_serves_through_an_outage(control: bool) -> None:
    """The balancer and one backend are of the last release. In the control the ledger stays up."""
    fleet, old = Fleet(ledger=(ledger := Ledger())), release("a895c637")
    balancer = fleet.balancer(listen=PUBLIC)
    balancer.argv = [old if it == HOMING else it for it in balancer.argv]
    balancer.start()
    wait_ready(*(fleet.backend(program=it).start() for it in (old, HOMING)))
    if not control:
        ledger.kill()
    time.sleep(18)
    for n in range(12):
        app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token(f"driver{n}"))
        expect(app.does("ping", 20), "a new phone is not served")
    log = fleet.backends[1].process.log()
    expect("closed here with code 47" not in log, "the new backend turns phones away")
