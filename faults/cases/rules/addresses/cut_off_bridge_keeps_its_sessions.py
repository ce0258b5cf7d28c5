from faults.kit.peers import WIFI, Peer
from rig.case import case, expect, need
from rig.fleet import Fleet, addresses, wait_ready
from rig.network import cut


@case()
def cut_off_bridge_keeps_its_sessions(control: bool) -> None:
    """UDP leads nowhere, and the fleet's name, or the bridges' own, lists two bridges. The first is cut from its balancer."""
    fleet = Fleet().start(1, 1)
    bridges = [fleet.bridge() for _ in range(2)]
    wait_ready(bridges[0].start())
    apps = [
        Peer("client", "fleet.test:443", fleet.ca),
        Peer("client", "127.0.0.1:443", fleet.ca, "bridges.test:443"),
    ]
    for app in apps:
        app.do(f"network {WIFI} 5 {bridges[0].ip} {bridges[1].ip}", f"use {WIFI}")
        app.do("session", "open_bi", "write one", "read")
        need(app.do("by_tcp") == "true", "the session is not on a bridge")
    wait_ready(bridges[1].start())
    if not control:
        cut([bridges[0].ip], addresses(fleet.balancers))
    for app in apps:
        app.do("write two")
    echoes = [app.ask("within 35000 read") for app in apps]
    expect(echoes == ["ok two"] * 2, f"beside a ready bridge, the echoes are {echoes}")
