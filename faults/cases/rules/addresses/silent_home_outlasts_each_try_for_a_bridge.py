import time

from faults.kit.delay import Delay
from faults.kit.peers import WIFI, Peer
from rig.case import case, expect, need
from rig.fleet import Fleet, wait_ready
from rig.network import drop

HOME = "127.0.5.1"


@case()
def silent_home_outlasts_each_try_for_a_bridge(control: bool) -> None:
    """The name lists two addresses of one fleet. The session's own drops TCP, or in the control refuses it. Then UDP is blocked."""
    fleet = Fleet().start(1, 1)
    bridge = fleet.bridge()
    Delay((HOME, 443), ("127.0.9.1", 4433), 0.02)
    app = Peer("client", "fleet.test:443", fleet.ca)
    app.do(f"network {WIFI} 5 {HOME} {bridge.ip}", f"use {WIFI}")
    app.do("session", "open_bi", "write one", "read")
    need(app.do("by_tcp") == "false", "the session is on a bridge")
    wait_ready(bridge.start())
    time.sleep(3)
    if not control:
        drop(f"ip daddr {HOME} meta l4proto tcp")
    drop(f"ip saddr {WIFI} meta l4proto udp")
    app.do("write two")
    echo = app.ask("within 45000 read")
    expect(echo == "ok two", f"beside a ready bridge, the echo {echo}")
