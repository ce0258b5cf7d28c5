from faults.kit.peers import WIFI, Peer
from rig.case import case, expect, need
from rig.fleet import Fleet, wait_ready


@case()
def hung_bridge_hides_the_next_address(control: bool) -> None:
    """UDP leads nowhere, and the bridges' own name lists two. The first hangs, or in the control is killed."""
    fleet = Fleet().start(1, 1)
    first, second = (fleet.bridge().start() for _ in range(2))
    wait_ready(first, second)

    def phone() -> Peer:
        app = Peer("client", "127.0.0.1:443", fleet.ca, "bridges.test:443")
        app.do(f"network {WIFI} 5 {first.ip} {second.ip}", f"use {WIFI}")
        return app

    app = phone()
    app.do("session", "open_bi", "write one", "read")
    need(app.do("by_tcp") == "true", "the session is not on a bridge")
    first.kill() if control else first.pause()
    app.do("write two")
    echo, dial = app.ask("within 35000 read"), phone().ask("session")
    need(second.is_ready(), "the other bridge is not ready")
    expect(
        echo == "ok two" and dial.startswith("ok"),
        f"beside a ready bridge, an echo {echo}, and a new phone's dial {dial}",
    )
