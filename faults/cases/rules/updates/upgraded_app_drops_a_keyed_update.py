"""An app of a895c637 reads plain update 1, and is upgraded. Then comes the key `route`'s update 1."""

from pathlib import Path

from faults.kit.dispatch import App, start, wait_online
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import Process, release


class ReleasedApp(App):
    def __init__(self, fleet: Fleet) -> None:
        self.seen = []
        Path("phone-ann").mkdir(exist_ok=True)
        program = "env", "-C", "phone-ann", release("a895c637", "fault-probe")
        words = "courier", PUBLIC, fleet.ca, fleet.token()
        Process.__init__(self, "released-app", *program, *words)


@case()
def upgraded_app_drops_a_keyed_update(control: bool) -> None:
    """In the control the app was new all along."""
    fleet, dispatcher = start()
    first = App(fleet) if control else ReleasedApp(fleet)
    first.do("listen", "ping")
    wait_online(dispatcher)
    need(dispatcher.settle("update.ann", "eta", Sequence=1) == "read", "it is unread")
    first.kill()
    app = App(fleet)
    app.do("listen", "ping")
    result = dispatcher.settle("update.ann", "route", Sequence=1, Keep=600, Key="route")
    need(result in ("read", "kept"), f"the route is {result}")
    expect(
        until(lambda: app.seen == ["route"], 10),
        f"the route is answered `{result}`, and the app shows {app.seen}",
    )
