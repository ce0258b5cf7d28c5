import signal
import time

from faults.kit.dispatch import App, start
from faults.kit.split import driver_in, split
from rig.case import case, expect, need
from rig.postgres import Ledger


@case()
def half_lifted_driver_gets_no_receipts(control: bool) -> None:
    """A lift comes while the driver's part of the ledger restarts. In the control it comes just before."""
    fleet, dispatcher = start(ledger=Ledger())
    second, driver = split(fleet), driver_in(2)
    need(
        dispatcher.settle(f"revoke.{driver}", Sequence=1) == "revoked",
        "it is not revoked",
    )
    if control:
        dispatcher.ask(f"revoke.{driver}", "0", Sequence=2)
    second.stop(signal.SIGINT)
    if not control:
        dispatcher.ask(f"revoke.{driver}", "0", Sequence=2)
    time.sleep(3)
    second.start()
    time.sleep(8)
    app = App(fleet, driver)
    app.do("ping")
    expect(
        app.does("upload parcel", 30),
        "the lift is in force for the driver's session and pings, but a photo gets no receipt in 30 s",
    )
