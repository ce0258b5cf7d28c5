"""A driver is away. A plain update is `offline`, and a later one is kept. She arrives, and the first is pushed again."""

from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until


@case()
def kept_update_swallows_an_offline_one(control: bool) -> None:
    """In the control the kept one names another sender."""
    fleet, dispatcher = start()
    need(dispatcher.settle("update.ann", "stop", Sequence=1) == "offline", "online")
    more = {"Keep": 600, "Key": "shift"} | ({"Sender": "rota"} if control else {})
    need(dispatcher.settle("update.ann", "shift", Sequence=2, **more) == "kept", "lost")
    app = App(fleet)
    app.do("listen", "ping")
    need(until(lambda: app.seen == ["shift"], 20), f"the app shows {app.seen}")
    result = dispatcher.settle("update.ann", "stop", Sequence=1)
    expect(
        until(lambda: "stop" in app.seen, 3),
        f"the push on her arrival is answered `{result}`, and the app shows {app.seen}",
    )
