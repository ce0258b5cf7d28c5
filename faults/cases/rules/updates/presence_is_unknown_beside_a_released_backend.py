import time

from faults.kit.dispatch import App, add_backend, start
from rig.case import case, expect, need
from rig.fleet import wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, release

EARLIER = release("a895c637")
DRIVERS = [f"driver-{n}" for n in range(24)]


@case()
def presence_is_unknown_beside_a_released_backend(control: bool) -> None:
    """Apps on a new backend have been dead for 27 s, and the other backend is of a895c637. In the control it is new too."""
    fleet, dispatcher = start(ledger=Ledger())
    for driver in DRIVERS:
        app = App(fleet, driver)
        app.do("ping")
        app.kill()
    other = add_backend(fleet)
    other.argv[0] = HOMING if control else EARLIER
    wait_ready(other.start())
    time.sleep(27)
    need(dispatcher.settle("presence.nobody") == "offline", "the roll is not whole")
    unknown = [
        driver
        for driver in DRIVERS
        if all(
            dispatcher.ask(f"presence.{driver}")["result"] != "online" for _ in range(3)
        )
    ]
    expect(not unknown, f"with no fault, presence stays unknown for {unknown}")
