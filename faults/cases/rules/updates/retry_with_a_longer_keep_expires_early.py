import time

from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until


@case()
def retry_with_a_longer_keep_expires_early(control: bool) -> None:
    """An update is kept for 10 s, and its retry for an hour. In the control both ask for an hour."""
    fleet, dispatcher = start()
    for seconds in (3600 if control else 10), 3600:
        result = dispatcher.settle("update.ann", "route", Sequence=1, Keep=seconds)
        need(result == "kept", f"it gets {result}")
    time.sleep(11)
    result = dispatcher.settle("update.ann", "note", Sequence=2, Keep=3600)
    need(result == "kept", f"the next gets {result}")
    app = App(fleet)
    app.do("listen", "ping")
    need(until(lambda: "note" in app.seen, 30), "no kept update is shown")
    expect(
        app.seen == ["route", "note"],
        f"11 s after the route was `kept` for an hour, the phone is shown only {app.seen}",
    )
