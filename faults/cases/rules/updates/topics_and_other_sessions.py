"""A topic's update is for the sessions whose tokens name the topic, and a driver may have several."""

from faults.kit.app import TOKEN, App
from faults.kit.dispatch import add_backend, start
from rig.case import case, expect, need, until
from rig.fleet import Fleet, wait_ready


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
