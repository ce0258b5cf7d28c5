"""Whether other backends are well has no bearing on whom a backend serves."""

import time

from faults.kit.fleets import NATS, Dispatcher, echo_service, echoes, open_service
from faults.kit.terms import SHORT_TERM, wait_out
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING, Probe


@case()
def failed_store_hides_a_cut_from_the_ledger(control: bool) -> None:
    """A backend without NATS loses the ledger, and the other its store. In the control the store stays."""
    Nats().start()
    own = echo_service(), SHORT_TERM
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING, own)
    open_service(fleet, 8000)
    need(echoes(8000), "the service is not reached")
    other = fleet.backend(*setting(f'dispatch.nats="{NATS}"'), program=HOMING)
    wait_ready(other.start())
    if not control:
        (other.folder / "photos").unlink()
        need(
            until(lambda: not other.metric("homing_photo_store_ready"), 30),
            "the store works",
        )
    ledger.cut_off(1)
    wait_out(Dispatcher().revoke("ann"))
    expect(not echoes(8000), "a revoked driver reaches the service")


@case()
def backend_without_a_ledger_hides_an_outage(control: bool) -> None:
    """The ledger stops beside a backend that serves only HTTP/3. In the control that one has the ledger too."""
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING)
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping")
    other = fleet.backend(
        *setting(f'http3.to="{gateway.serve(gateway.Web)}"', "http3.identity=plain"),
        program=HOMING,
    )
    if not control:
        tables = other.config.read_text().split("\n[")
        other.config.write_text(
            "\n[".join(it for it in tables if not it.startswith("courier"))
        )
    wait_ready(other.start())
    ledger.primary.stop()
    time.sleep(12)
    expect(app.does("ping", 20), "an outage of the ledger stops pings")
