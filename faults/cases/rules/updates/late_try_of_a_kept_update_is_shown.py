"""A kept update's first try is held up, its retry is read, and the driver's next phone has read a later one."""

import json

from faults.kit.dispatch import App, add_backend, start, wait_online
from rig.case import case, expect, need, until
from rig.fleet import wait_ready


@case(tries=3)
def late_try_of_a_kept_update_is_shown(control: bool) -> None:
    """It waits in a paused backend. The control has no such try."""
    fleet, dispatcher = start()
    first = App(fleet)
    first.do("listen")
    wait_online(dispatcher)
    home = dispatcher.ask("update.ann", "hello", Sequence=1)["via"]
    wait_ready(other := add_backend(fleet).start())
    pages = dispatcher.follow("test-inbox")

    def others() -> set[str]:
        dispatcher.call(
            dispatcher.client.publish("homing.online", reply="homing.test-inbox")
        )
        return {json.loads(it.data)["backend"] for it in pages} - {home}

    need(until(others, 30, 1), "a backend is silent")
    [elsewhere] = others()
    other.pause()
    if not control:
        dispatcher.ask(f"via.{elsewhere}.ann", "one", 0.5, Sequence=2, Keep=60)
    need(
        dispatcher.settle(f"via.{home}.ann", "one", Sequence=2, Keep=60) == "read",
        "unread",
    )
    second = App(fleet, phone="second")
    second.do("listen", "ping")
    need(
        dispatcher.settle(f"via.{home}.ann", "two", Sequence=3, Keep=60) == "read",
        "unread",
    )
    need(
        until(lambda: second.seen == ["two"], 30), f"the second phone has {second.seen}"
    )
    other.resume()
    is_shown = until(lambda: "one" in second.seen, 8)
    expect(not is_shown, "the older update is shown after the later one")
