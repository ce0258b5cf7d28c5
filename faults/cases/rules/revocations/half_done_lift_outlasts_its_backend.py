"""A lift misses its driver's part of a split ledger, and the backend that would copy it dies."""

from faults.kit.fleets import NATS, Dispatcher
from faults.kit.split import driver_in, split
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING, Probe


@case()
def half_done_lift_outlasts_its_backend(control: bool) -> None:
    """In the control the part stops just after the lift."""
    Nats().start()
    settings = "backend.drain=1s", f'dispatch.nats="{NATS}"'
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING, settings)
    second, dispatcher, driver = split(fleet), Dispatcher(), driver_in(2)
    dispatcher.revoke(driver)
    rows = "SELECT until_s FROM homing.revocations"
    before = ledger.sql(rows)
    if control:
        dispatcher.settle(f"revoke.{driver}", "0")
    second.stop()
    dispatcher.settle(f"revoke.{driver}", "0", seconds=1)
    need(until(lambda: ledger.sql(rows) != before, 30), "the first part lacks the lift")
    fleet.backends[0].kill()
    second.start()
    wait_ready(fleet.backends[0].start())
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token(driver))
    app.do("ping")
    expect(app.does("upload parcel", 40), "the driver is admitted, and gets no receipt")
