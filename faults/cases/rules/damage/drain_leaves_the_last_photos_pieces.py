"""A backend drains during a slow upload, and so stops just after its receipt."""

import signal
import time
from pathlib import Path

from faults.cases.uploads import PHOTO, PUBLIC
from rig.case import case, expect, need, until
from rig.fleet import Fleet
from rig.network import Device
from rig.process import HOMING, Probe, sh
from rig.service import Service


@case()
def drain_leaves_the_last_photos_pieces(control: bool) -> None:
    """A deletion takes 0.4 s. In the control the backend runs on."""
    sh("ip address add 192.0.2.1 dev lo")
    service, device = Service(), Device("cell")
    device.sh("tc qdisc add dev cell root tbf rate 500kbit burst 3000 latency 200ms")
    service.hold = lambda method, _: time.sleep(0.4 * (method == "DELETE"))
    fleet = Fleet(on_service=True).start(1, 1, PUBLIC, HOMING, ["backend.drain=1s"])

    def pieces() -> int:
        return sum(".pieces" in it for it in list(service.objects))

    Path("photo").write_bytes(PHOTO)
    app = Probe("items", PUBLIC, fleet.ca, fleet.token(), enter=device.enter)
    app.do("queue 1 - photo")
    need(until(lambda: pieces() > 8, 60), "too few pieces are saved")
    if not control:
        fleet.backends[0].signal(signal.SIGTERM)
    app.do("receipt", seconds=60)
    expect(until(lambda: not pieces(), 10), "pieces outlast their photo's receipt")
