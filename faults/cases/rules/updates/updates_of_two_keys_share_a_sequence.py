from faults.kit.dispatch import App, start
from rig.case import case, expect, until


@case()
def updates_of_two_keys_share_a_sequence(control: bool) -> None:
    """A route and a shift are kept under their own keys, both with sequence 1. In the control the shift has 2."""
    fleet, dispatcher = start()
    results = {
        key: dispatcher.settle("update.ann", key, Sequence=n, Keep=3600, Key=key)
        for key, n in (("route", 1), ("shift", 1 + control))
    }
    kept = [key for key, result in results.items() if result == "kept"]
    app = App(fleet)
    app.do("listen", "ping")
    expect(
        until(lambda: sorted(app.seen) == kept, 8),
        f"the answers were {results}, and the phone shows {app.seen}",
    )
