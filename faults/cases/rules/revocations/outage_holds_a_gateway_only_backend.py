"""A backend that serves only a gateway must serve through an outage of the ledger for its term, as others do."""

import time

from faults.kit.fleets import echoes, open_tunnel
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.process import HOMING


@case()
def outage_holds_a_gateway_only_backend(control: bool) -> None:
    """The store's folder vanishes under a backend with only `[forward]`. In the control that has `[courier]` too."""
    forward = f'forward.to="{gateway.serve(gateway.Echo)}"'
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, ["backend.weight=0"])
    backend = fleet.backend(
        *setting(forward, *['courier.photos="photos"'] * control), program=HOMING
    )
    wait_ready(backend.start())
    open_tunnel(fleet, 8000, "van-7")
    need(until(lambda: echoes(8000), 30), "there is no tunnel")
    (backend.folder / "photos").resolve().rename("away")
    time.sleep(12)
    log = backend.process.log()
    need("cannot renew" in log and "renewed again" not in log, "the ledger still works")
    expect(echoes(8000), "an outage of the ledger stops a tunnel")
