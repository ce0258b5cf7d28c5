from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until
from rig.fleet import wait_ready


@case()
def superseded_update_is_shown_by_its_retry(control: bool) -> None:
    """Route 2 replaces route 1, and is read. A retry of route 1 drops `Homing-Keep` and `Homing-Key`. In the control it has them."""
    retry(control, restarts=False)


@case()
def superseded_update_is_shown_after_a_restart(control: bool) -> None:
    """The same, but the backend restarts before the retry."""
    retry(control, restarts=True)


def retry(control: bool, restarts: bool) -> None:
    fleet, dispatcher = start()

    def push(sequence: int, is_kept: bool = True) -> str:
        more = {"Keep": 3600, "Key": "route"} if is_kept else {}
        body = f"route-{sequence}"
        return dispatcher.settle("update.ann", body, Sequence=sequence, **more)

    need(push(1) == push(2) == "kept", "the routes are not kept")
    app = App(fleet)
    app.do("listen", "ping")
    need(until(lambda: app.seen == ["route-2"], 20), f"the app shows {app.seen}")
    need(push(1) == "superseded", "route 1 is not replaced")
    if restarts:
        fleet.backends[0].kill()
        wait_ready(fleet.backends[0].start())
        app.do("ping", seconds=60)
    result = push(1, is_kept=control)
    until(lambda: len(app.seen) > 1, 2)
    expect(
        app.seen == ["route-2"],
        f"route 1 was answered `superseded`, its retry `{result}`, and the phone shows {app.seen}",
    )
