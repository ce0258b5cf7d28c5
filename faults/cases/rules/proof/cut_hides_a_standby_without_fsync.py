"""A backend has refused a standby for its `fsync`, and is then cut off from it. The primary is not."""

from rig import network
from rig.case import case, expect, expect_soon, need, until
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, Probe


@case()
def cut_hides_a_standby_without_fsync(control: bool) -> None:
    """In the control there is no cut."""
    ledger = Ledger(standby=True)
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING)
    ledger.standby.set("fsync", "off")
    until(lambda: "fsync" in fleet.backends[0].process.log(), 10)
    if not control:
        network.cut_tcp([ledger.standby.port], "127.0.3.1")
    has_receipt = Probe("courier", PUBLIC, fleet.ca, fleet.token()).does("upload 1", 20)
    need(ledger.standby.sql("SHOW fsync") == "off", "the standby syncs")
    expect(not has_receipt, "a receipt rests on a standby that does not sync")


@case()
def standby_without_fsync_is_refused_once_it_is_reached(control: bool) -> None:
    """A cut comes before the backend starts, and then heals. In the control there is none."""
    ledger = Ledger(standby=True)
    fleet = Fleet(ledger=ledger)
    fleet.balancer(listen=PUBLIC).start()
    ledger.standby.set("fsync", "off")
    mend = None if control else network.cut_tcp([ledger.standby.port], "127.0.3.1")
    backend = fleet.backend(program=HOMING).start()
    words = "fsync", "photo store is ready"
    until(lambda: any(it in backend.process.log() for it in words), 60)
    is_named = "fsync" in fleet.homing("check", check=False).stderr
    expect(is_named, "`check` passes from a machine that reaches the standby")
    if mend:
        mend()
    expect_soon(lambda: "fsync" in backend.process.log(), "the backend's refusal", 30)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    has_receipt = app.does("upload 1", 10)
    expect(not has_receipt, "a receipt rests on a standby that does not sync")
