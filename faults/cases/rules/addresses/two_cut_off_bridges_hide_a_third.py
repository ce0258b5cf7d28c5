from faults.kit.peers import WIFI, Peer
from rig.case import case, expect, need
from rig.fleet import Fleet, addresses, wait_ready
from rig.network import cut


@case()
def two_cut_off_bridges_hide_a_third(control: bool) -> None:
    """UDP leads nowhere, and the name lists three bridges. Two are cut from their balancer, or in the control one."""
    fleet = Fleet().start(1, 1)
    bridges = [fleet.bridge() for _ in range(3)]
    ips = [it.ip for it in bridges]
    wait_ready(bridges[0].start())
    apps = [
        Peer("client", "fleet.test:443", fleet.ca),
        Peer("client", "127.0.0.1:443", fleet.ca, "bridges.test:443"),
    ]
    for app in apps:
        app.do(f"network {WIFI} 5 {' '.join(ips)}", f"use {WIFI}")
        app.do("session", "open_bi", "write one", "read")
        need(app.do("by_tcp") == "true", "the session is not on a bridge")
    wait_ready(*(it.start() for it in bridges[1:]))
    cut(ips[: 1 if control else 2], addresses(fleet.balancers))
    for app in apps:
        app.do("write two")
        app.tell("within 60000 read")
    echoes = [app.line(70) for app in apps]
    expect(echoes == ["ok two"] * 2, f"beside a ready bridge, the echoes are {echoes}")
