"""A topic's update is for the sessions whose tokens name the topic, and a driver may have several."""

import time
from concurrent.futures import ThreadPoolExecutor

from faults.kit.app import TOKEN, App
from faults.kit.dispatch import Json, add_backend, start
from rig.case import case, expect, need, until
from rig.fleet import Fleet, wait_ready

PUSHES = 30


def open_app(fleet: Fleet, topic: str, phone: str = "phone") -> App:
    TOKEN.write_text(fleet.homing("token", "ann", "--topic", topic).stdout.strip())
    app = App(fleet)
    app.do(f"open ann {phone}")
    app.do("ping-confirmed here", 60)
    return app


@case()
def topics_update_is_shown_outside_its_topic(control: bool) -> None:
    """Ann's app is killed, and starts again with another depot's token. In the control it closes its session first."""
    fleet, dispatcher = start()
    app = open_app(fleet, "north")
    if control:
        app.do("close")
        app.do("shutdown")
    app.kill()
    app = open_app(fleet, "south")

    def is_shown() -> bool:
        dispatcher.ask("topic.north", "news", Sequence=1)
        return app.ask("peek", 3) != "timeout"

    expect(not until(is_shown, 20), "an app of the south is shown the north's update")


# A stall can let the update through.
@case(tries=4)
def topic_never_reaches_a_phone_behind_a_newer_session(control: bool) -> None:
    """Ann's second phone connects to another backend, and is switched off. In the control the update goes by name."""
    fleet, dispatcher = start()
    van = open_app(fleet, "depot", "van")
    wait_ready(second := add_backend(fleet, "backend.weight=1000").start())

    def leave_a_session() -> float:
        open_app(fleet, "depot", "spare").kill()
        return second.metric("homing_sessions ")

    need(until(leave_a_session, 60, 1), "no phone comes to the second backend")

    def is_shown() -> bool:
        dispatcher.ask("update.ann" if control else "topic.depot", "news", Sequence=1)
        return van.ask("peek", 1) != "timeout"

    expect(until(is_shown, 15), "the living phone is never shown the update")


# A stall can keep the next run off the second backend, or delay the kill.
@case(tries=4)
def topic_says_backed_up_of_an_update_that_is_shown(control: bool) -> None:
    """A killed run's session is on one backend, and the next run's on another, which dies before the app confirms.

    In the control it lives.
    """
    fleet, dispatcher = start()
    open_app(fleet, "depot").kill()
    is_full = until(lambda: dispatcher.ask("update.ann")["result"] == "backed-up", 60)
    need(is_full, "the dead session takes more")
    wait_ready(second := add_backend(fleet, "backend.weight=1000").start())
    app = open_app(fleet, "depot")

    def push(number: int) -> Json:
        return dispatcher.ask("topic.depot", str(number), Sequence=number)

    # NATS gives about half of the requests to the backend that dies.
    with ThreadPoolExecutor(PUSHES) as pool:
        pushes = pool.map(push, range(1, PUSHES + 1))
        app.ask("peek")
        time.sleep(1)
        if not control:
            second.kill()
    unsent = {it["sequence"] for it in pushes if "backed-up" in it.get("drivers", {})}
    while (update := app.ask("peek", 3)) != "timeout":
        expect(int(update[3:]) not in unsent, "an update is `backed-up`, and is shown")
        app.do("confirm")
