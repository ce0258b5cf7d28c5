from faults.kit.dispatch import App, start
from rig.case import case, expect, need
from rig.postgres import Ledger


@case()
def connected_phone_gets_a_replaced_update(control: bool) -> None:
    """One phone reads route 2 at once, and route 1 comes when a second is connected. In the control it comes to the first."""
    fleet, dispatcher = start(2, ledger=Ledger())

    def push(sequence: int, body: str) -> str:
        headers = {"Sequence": sequence, "Keep": 3600, "Key": "route"}
        return dispatcher.settle("update.ann", body, **headers)

    app = App(fleet, phone="first")
    app.do("listen", "ping")
    need(push(2, "new") in ("read", "kept"), "the new route is not taken")
    if not control:
        app = App(fleet, phone="second")
        app.do("listen", "ping")
    result = push(1, "old")
    expect(
        result == "superseded" and "old" not in app.seen,
        f"the replaced route is answered {result}, and the phone shows {app.seen}",
    )
