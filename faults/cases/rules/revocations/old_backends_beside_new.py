"""A backend of cf46680e tells an outage from a cut by its balancers' word of the others' reads."""

import time

from faults.cases.migrations import OLD, migrate
from faults.kit.fleets import NATS, Dispatcher, echo_service, echoes, open_service
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING


def start() -> Ledger:
    """Ann's backend is old and has no NATS. Both balancers and another backend are new."""
    Nats().start()
    ledger = Ledger()
    fleet = Fleet(seeds=2, ledger=ledger, program=OLD)
    migrate(fleet)
    fleet.balancer(listen=PUBLIC)
    fleet.balancer()
    fleet.backend(*setting(echo_service()), program=OLD)
    wait_ready(*[it.start() for it in fleet.nodes])
    open_service(fleet, 8000)
    need(echoes(8000), "the service is not reached")
    new = fleet.backend(*setting(f'dispatch.nats="{NATS}"'), program=HOMING)
    wait_ready(new.start())
    return ledger


@case()
def cut_off_old_backend_serves_behind_new_balancers(control: bool) -> None:
    """It loses the ledger, and Ann is revoked. In the control it keeps the ledger."""
    ledger = start()
    if not control:
        ledger.cut_off(1)
    revoked = Dispatcher().revoke("ann")
    expect(not echoes(8000), "after `revoked`, a session reaches the service")
    expect(bool(revoked.get("lapsed")) != control, f"the answer is {revoked}")
    expect("terms_end_in_s" not in revoked, "a time is given for a lease with no term")


@case()
def mixed_fleet_serves_through_an_outage(control: bool) -> None:
    """The ledger dies. In the control it stays up."""
    ledger = start()
    if not control:
        ledger.kill()
    time.sleep(14)
    expect(echoes(8000), "an outage of the ledger stops the old backend")
