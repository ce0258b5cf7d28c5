"""A silent backend whose machine rejects packets counts as dead. That ends its sessions, and loses no data."""

import json
import time

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.network import drop
from rig.process import HOMING, Probe


@case()
def rejecting_firewall_loses_no_photo(control: bool) -> None:
    """A backend is paused for 3 s while its firewall rejects the balancers, and photos are on their way. In the control it drops them."""
    fleet = Fleet(seeds=2).start(2, 1, PUBLIC, HOMING)
    [owner] = fleet.backends
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    app.do("enqueue 1", "receipt", "enqueue 2")
    owner.pause()
    verdict = "drop" if control else "reject"
    mend = drop(f"ip daddr {owner.ip} meta l4proto udp", verdict)
    app.do("enqueue 3")
    time.sleep(3)
    mend()
    owner.resume()
    for _ in 2, 3:
        expect(app.does("receipt", 50), "a photo gets no receipt")
    listed = fleet.homing("photos", "list").stdout.splitlines()
    deliveries = sorted(json.loads(it)["delivery"] for it in listed)
    expect(deliveries == ["1", "2", "3"], f"the store has {deliveries}")
    is_new = until(lambda: owner.metric("homing_sessions_started") > 1, 3)
    need(control or is_new, "the first session went on")
