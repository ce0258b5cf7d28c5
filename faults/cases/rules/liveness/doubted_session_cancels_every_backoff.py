import re
import time

from faults.kit import peers
from faults.kit.peers import CELL, WIFI, Peer
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.process import run, sh


@case()
def doubted_session_cancels_every_backoff(control: bool) -> None:
    """An app has a stream on an older session, and its newest has ended. It makes one call of `session()` while that
    stream's backend is paused and the other is full. In the control it writes nothing on the older session."""
    fleet = Fleet().start(1, 1, shared=PUBLIC)
    app, owner = peers.client(fleet), fleet.backends[0]
    first = app.do("session")
    app.do("open_bi", "write one", "read", "drop_session")
    wait_ready(fleet.backend(*setting("backend.max_sessions=1")).start())
    time.sleep(1)
    owner.pause()
    app.do("write two")
    time.sleep(3)
    owner.resume()
    need(app.do("read") == "two", "the session did not outlive the pause")
    need(app.do("session") != first, "there is no second session")
    app.do("close 0 done", "drop_session")
    time.sleep(3)

    owner.pause()
    time.sleep(1)
    Peer("client", PUBLIC, fleet.ca).do(f"switch_to {WIFI}", "session")
    if not control:
        app.do("write three")
    # The first byte of an Initial begins 1100.
    initials = f"ip saddr {CELL} udp dport 4433 @th,64,4 12 counter"
    rule = f"type filter hook input priority 0; {initials}"
    run("nft", f"table inet sent {{ chain in {{ {rule}; }}; }}")
    need(app.ask("within 5000 session").startswith("failed"), "the fleet has room")
    [count] = re.findall(r"packets (\d+)", sh("nft list table inet sent"))
    say(count, "Initials")
    expect(int(count) <= 60, f"one phone sent a full fleet {count} Initials in 5 s")
