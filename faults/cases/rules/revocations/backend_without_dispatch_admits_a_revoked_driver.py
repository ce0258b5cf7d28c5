"""A backend with no `[dispatch]` that starts while the ledger is down serves a revoked driver."""

from faults.kit.fleets import NATS, Dispatcher
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, drain, setting, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING, Probe


@case()
def backend_without_dispatch_admits_a_revoked_driver(control: bool) -> None:
    """A backend that has confirmed a revocation restarts in an outage of the ledger. In the control it runs on."""
    Nats().start()
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING)
    [plain], other = (
        [*fleet.backends],
        fleet.backend(*setting(f'dispatch.nats="{NATS}"'), program=HOMING),
    )
    wait_ready(other.start())
    need(not Dispatcher().revoke("ann").get("lapsed"), "a backend has lapsed")
    drain(other)

    def pings(driver: str) -> bool:
        return Probe("bare-courier", PUBLIC, fleet.ca, fleet.token(driver)).does(
            "ping", 10
        )

    ledger.primary.stop()
    if not control:
        plain.kill()
        plain.start()
    is_served = pings("ann")
    ledger.primary.start()
    need(pings("bob"), "the backend serves nobody")
    expect(
        not is_served,
        "after `revoked`, the driver has a new session, and its ping is confirmed",
    )
