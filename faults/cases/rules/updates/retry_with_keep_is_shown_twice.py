from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until


@case()
def retry_with_keep_is_shown_twice(control: bool) -> None:
    """An update for a suspended app is `unknown`, and its retry adds `Homing-Keep`. In the control both tries have it."""
    fleet, dispatcher = start()
    app = App(fleet)
    app.do("listen", "ping")
    need(dispatcher.settle("update.ann", "first", Sequence=6) == "read", "none is read")
    app.pause()
    keep = {"Keep": 3600}
    first = dispatcher.ask(
        "update.ann", "stop", Sequence=7, **(keep if control else {})
    )
    need(first["result"] == ("kept" if control else "unknown"), f"it gets {first}")
    dispatcher.ask("update.ann", "stop", Sequence=7, **keep)
    app.resume()
    dispatcher.settle("update.ann", "last", Sequence=8, **keep)
    need(until(lambda: "last" in app.seen, 40), f"the app shows {app.seen}")
    expect(app.seen.count("stop") == 1, f"one run of the app shows {app.seen}")
