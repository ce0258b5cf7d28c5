import time

from faults.kit import peers
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.network import drop


@case()
def session_never_takes_a_bridge_after_a_pause(control: bool) -> None:
    """An app keeps its session and drops its client. The backend pauses for 4 s, and later UDP is blocked.
    The control has no pause."""
    fleet = Fleet().start(1, 1, shared=PUBLIC)
    wait_ready(fleet.bridge().start())
    app = peers.client(fleet, "127.0.2.1:443")
    app.do("session", "drop_client", "open_bi", "write one", "read")
    wait_ready(fleet.backend().start())
    time.sleep(1)
    if not control:
        fleet.backends[0].pause()
    app.do("write two")
    time.sleep(4)
    fleet.backends[0].resume()
    need(app.do("read") == "two", "the session did not outlive the pause")
    time.sleep(2)
    need(app.do("write three", "read") == "three", "the session does not work")
    drop(f"meta l4proto udp ip saddr {peers.CELL}")
    app.do("write last", "finish")
    answer = app.ask("within 70000 stopped")
    expect(
        answer == "ok None",
        f"a bridge is ready, and 70 s after UDP was blocked the stream {answer}",
    )
