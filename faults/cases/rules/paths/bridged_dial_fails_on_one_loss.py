"""For some seconds, handshakes are lost between the balancer and the backend."""

import threading

from faults.kit.pools import A, PlainFleet, naming
from rig.case import case, expect
from rig.fleet import wait_ready
from rig.network import drop


@case(tries=3)
def bridged_dial_fails_on_one_loss(control: bool) -> None:
    """UDP is blocked. In the control nothing is lost."""
    service = naming("first")
    fleet = PlainFleet("tcp", service, balancers=1)
    bridge = fleet.node("bridge", "10.9.3.1:4400", "--listen", A)
    wait_ready(fleet.balancer(1), fleet.backend(1, service), bridge)
    drop("udp dport 4433")
    if not control:
        threading.Timer(4, drop("ip daddr 10.9.2.1 udp length > 1100")).start()
    expect(fleet.greeting(A) == "first", "the dial is not repeated")
