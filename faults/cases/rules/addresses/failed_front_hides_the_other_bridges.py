from pathlib import Path

from faults.kit.peers import CELL, WIFI, Peer
from rig.case import case, expect, need, until
from rig.fleet import Fleet, wait_ready
from rig.network import listens
from rig.process import Process

FRONT = "127.0.5.1"


@case()
def failed_front_hides_the_other_bridges(control: bool) -> None:
    """UDP leads nowhere. The sessions' bridge dies behind HAProxy, which in the control dies too. The name lists a second
    bridge, and the last phone moves to a network that lists only that."""
    fleet = Fleet().start(1, 1)
    first, second = fleet.bridge(), fleet.bridge()
    wait_ready(first.start())
    Path("haproxy.cfg").write_text(
        f"listen bridges\n mode tcp\n bind {FRONT}:443\n retries 0\n server first {first.ip}:443\n"
    )
    front = Process("haproxy", "haproxy", "-n", 200, "-f", "haproxy.cfg")
    need(until(lambda: listens(FRONT, 443), 30), "HAProxy did not start")
    apps = [Peer("client", "fleet.test:443", fleet.ca)] + [
        Peer("client", "127.0.0.1:443", fleet.ca, "bridges.test:443") for _ in range(2)
    ]
    for app in apps:
        app.do(f"network {WIFI} 5 {FRONT} {second.ip}", f"use {WIFI}")
        app.do("session", "open_bi", "write one", "read")
        need(app.do("by_tcp") == "true", "the session is not on a bridge")
    wait_ready(second.start())
    if control:
        front.kill()
    first.kill()
    apps[-1].do(f"network {CELL} 5 {second.ip}", f"use {CELL}", f"path_lost {WIFI}")
    for app in apps:
        app.do("write two")
        app.tell("within 40000 read")
    echoes = [app.line(50) for app in apps]
    expect(echoes == ["ok two"] * 3, f"beside a ready bridge, the echoes are {echoes}")
