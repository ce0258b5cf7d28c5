from faults.kit.dispatch import App, add_backend, start
from rig.case import case, expect, need, until
from rig.fleet import wait_ready
from rig.postgres import Ledger
from rig.process import release


@case()
def released_backend_shows_a_replaced_route(control: bool) -> None:
    """A new backend keeps routes 1 and 2. Ann arrives on one of a895c637, and route 1's retry drops its headers. In the control both are new."""
    fleet, dispatcher = start(1, "backend.weight=1", ledger=Ledger())
    for it in "12":
        result = dispatcher.settle("update.ann", it, Sequence=it, Keep=600, Key="route")
        need(result == "kept", f"route {it} is {result}")
    second = add_backend(fleet, "backend.weight=1000")
    if not control:
        second.argv[0] = release("a895c637")
    wait_ready(second.start())
    app = App(fleet)
    app.do("listen", "ping")
    need(until(lambda: app.seen == ["2"], 20), f"the app shows {app.seen}")
    dispatcher.settle("update.ann", "1", Sequence=1)
    until(lambda: len(app.seen) > 1, 3)
    expect(app.seen == ["2"], "route 1 is shown after its replacement")
