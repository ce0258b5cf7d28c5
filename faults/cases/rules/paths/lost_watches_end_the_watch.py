import time

from faults.cases.rules.paths.watches import expect_update
from faults.kit.dispatch import start, wait_online
from faults.kit.nat import Nat
from rig.case import case
from rig.fleet import PUBLIC
from rig.network import drop
from rig.process import Probe


@case()
def lost_watches_end_the_watch(control: bool) -> None:
    """An app that always watches loses its watches for 4 s after a rebinding. The NAT then rebinds again. In the control none is lost."""
    fleet, dispatcher = start()
    nat = Nat(PUBLIC)
    app = Probe("app", nat.address, fleet.ca, fleet.token())
    app.do("up lo 1 127.0.0.1", "open", "watch always", "listen", "ping")
    wait_online(dispatcher)
    time.sleep(2)
    mend = drop("udp length 38", "accept" if control else "drop")
    nat.rebind()
    app.do("ping")
    time.sleep(4)
    mend()
    time.sleep(2)
    expect_update(dispatcher, nat, True)
