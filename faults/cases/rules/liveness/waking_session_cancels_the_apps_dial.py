import time

from faults.kit import peers
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet, wait_ready


@case()
def waking_session_cancels_the_apps_dial(control: bool) -> None:
    """An app has a stream on an older session, and its newest has ended. It asks for a session while the backend
    is paused for 4 s. In the control it writes nothing on the older session during that pause."""
    fleet = Fleet().start(3, 1, shared=PUBLIC)
    app, owner = peers.client(fleet), fleet.backends[0]
    first = app.do("session")
    app.do("open_bi", "write one", "read", "drop_session")
    other = fleet.backend().start()
    wait_ready(other)
    time.sleep(1)
    owner.pause()
    app.do("write two")
    time.sleep(3)
    owner.resume()
    need(app.do("read") == "two", "the session did not outlive the pause")
    need(app.do("session") != first, "there is no second session")
    app.do("close 0 done", "drop_session")
    other.kill()
    time.sleep(3)

    owner.pause()
    if not control:
        app.do("write three")
    time.sleep(1)
    app.tell("session")
    time.sleep(3)
    owner.resume()
    woke = time.monotonic()
    answer = app.line(30) or "no answer"
    took = time.monotonic() - woke
    say(f"{answer}, after {took:.1f} s")
    need(app.do("write four", "read"), "the first session does not work")
    expect(
        answer.startswith("ok"),
        f"{took:.1f} s after the backend woke, with the fleet well, `session()` {answer}",
    )
