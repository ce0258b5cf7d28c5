"""A revocation or lift that misses its driver's part of a split ledger must be copied there later."""

from faults.kit.fleets import NATS, Dispatcher
from faults.kit.split import driver_in, split
from rig.case import case, expect, until
from rig.fleet import PUBLIC, Fleet
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING


@case()
def lift_never_reaches_an_absent_part(control: bool) -> None:
    """The lift is sent only while the second part is down. In the control it is up."""
    Nats().start()
    settings = "backend.drain=1s", f'dispatch.nats="{NATS}"'
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING, settings)
    second, dispatcher = split(fleet), Dispatcher()
    dispatcher.revoke(driver_in(2))
    rows = "SELECT sequence, until_s FROM homing.revocations"
    before = ledger.sql(rows)
    if not control:
        second.stop()
    dispatcher.settle(f"revoke.{driver_in(2)}", "0", seconds=1)
    if not control:
        second.start()
    is_copied = until(lambda: second.sql(rows) == ledger.sql(rows) != before, 30, 0.5)
    expect(is_copied, "the driver's part lacks the lift")
