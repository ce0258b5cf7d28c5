"""A bridge that carries no phone is told to stop."""

from signal import SIGTERM

from faults.kit.gateways import dial, echoes
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import Fleet, setting, wait_ready
from rig.network import listens
from rig.process import HOMING


@case()
def empty_bridge_stops_before_its_load_balancer_notices(control: bool) -> None:
    """It should accept for 40 s more. In the control it carries a phone."""
    service = f"forward.to={gateway.serve(gateway.Echo)}"
    fleet = Fleet().start(1, 1, program=HOMING, settings=[service])
    bridge = fleet.bridge(*setting('bridge.drain="120s"'))
    wait_ready(bridge.start())
    if control:
        gateway.connect(fleet.home, f"{bridge.ip}:443")
        link = dial(8000)
        need(echoes(link), "the phone is not served")
        need(until(lambda: bridge.metric("homing_bridge_phones"), 30), "no phone comes")
    bridge.signal(SIGTERM)
    expect(
        not until(lambda: not listens(bridge.ip, 443), 20, 0.2),
        "it refuses connections in the first third of its drain",
    )
