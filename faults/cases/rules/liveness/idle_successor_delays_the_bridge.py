import time

from faults.kit import peers
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.network import drop


@case()
def idle_successor_delays_the_bridge(control: bool) -> None:
    """A pause of its backend leaves an app with an idle second session. UDP is blocked later, and the first
    session is due on a bridge after 5 s. The control has no pause."""
    fleet = Fleet().start(1, 1, shared=PUBLIC)
    wait_ready(fleet.bridge().start())
    app = peers.client(fleet, "127.0.2.1:443")
    app.do("session", "open_bi", "write one", "read")
    wait_ready(fleet.backend().start())
    time.sleep(1)
    if not control:
        fleet.backends[0].pause()
    app.do("write two")
    time.sleep(4)
    fleet.backends[0].resume()
    need(app.do("read") == "two", "the session did not outlive the pause")
    time.sleep(2)
    drop(f"meta l4proto udp ip saddr {peers.CELL}")
    began = time.monotonic()
    app.do("write last", "finish")
    answer = app.ask("within 10000 stopped")
    say(f"{time.monotonic() - began:.1f} s")
    expect(answer == "ok None", f"10 s after UDP was blocked, the stream {answer}")
