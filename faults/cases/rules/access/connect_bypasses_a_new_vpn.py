"""`homing connect` must not go round a VPN that comes up under it, even one that leads nowhere."""

import time

from faults.cases.depots import Depot, echo
from rig.case import case, expect, need, until
from rig.depot import Meter


@case()
def connect_bypasses_a_new_vpn(control: bool) -> None:
    """The VPN comes up while a session is open. In the control it was up before."""
    site, bypasses = (
        Depot("cell", "vpn"),
        [Meter(link, kind) for link in ("wifi", "cell") for kind in ("udp", "tcp")],
    )
    route = "128.0.0.0/1 via 10.3.0.1"
    if control:
        site.device.sh(f"ip route add {route}")
    process, connection = site.connect()
    source = "10.3.0.2" if control else "10.1.0.2"
    need(until(lambda: source in process.log(), 30), "it finds no route")
    echo(connection)
    site.device.silence("vpn")
    site.device.sh(f"ip route replace {route}")
    expect(until(lambda: "10.3.0.2" in process.log(), 30), "the VPN is not noticed")
    time.sleep(1)

    before = sum(it.bytes() for it in bypasses)
    connection.sendall(bytes(5000))
    has_leaked = until(lambda: sum(it.bytes() for it in bypasses) > before, 5)
    expect(not has_leaked, "the VPN is bypassed")
    site.device.sh(f"ip route delete {route}")
    echoed = connection.makefile("rb").read(5000)
    expect(echoed == bytes(5000), "the connection does not outlast the VPN")
