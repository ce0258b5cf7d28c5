"""A kept update is deleted unconfirmed if an app of release 0.2 is killed while reading it."""

from faults.kit.fleets import NATS, Dispatcher
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.nats import Nats
from rig.process import HOMING, Probe, Process, release

RELEASED = release("c18dcb62", "fault-probe")


class ReleasedApp(Probe):
    """Its runs share a folder."""

    def __init__(self, fleet: Fleet) -> None:
        Process.__init__(
            self, "released-app", RELEASED, "courier", PUBLIC, fleet.ca, fleet.token()
        )


@case()
def released_app_loses_a_kept_update(control: bool) -> None:
    """The app is killed once `recv` has returned, with nothing confirmed. In the control it has not called `recv`."""
    Nats().start()
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [f'dispatch.nats="{NATS}"'])
    answer = Dispatcher().settle("update.ann", "route 1", Keep="3600")
    need(answer["result"] == "kept", f"the update gets {answer}")
    app = ReleasedApp(fleet)
    app.do("ping", "ping" if control else "update")
    app.kill()
    app = ReleasedApp(fleet)
    app.do("ping")
    expect(
        app.does("update", 20),
        "the update was answered `kept` and never confirmed, and the app's next run does not get it",
    )
