from faults.cases.events import ALL_RIGHTS, deny
from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until
from rig.nats import Nats


@case()
def denied_quiet_holds_up_arrivals(control: bool) -> None:
    """NATS denies `homing.quiet.*`. Ann's app dies with an update waiting, and starts again. The control has every right."""
    server = Nats(more=ALL_RIGHTS if control else deny("publish", "homing.quiet.*"))
    fleet, dispatcher = start(server=server.start(), login="admin:any@")
    arrivals = dispatcher.follow("arrived.ann")
    app = App(fleet)
    app.do("ping")
    need(until(lambda: len(arrivals) == 1, 10), "Ann does not arrive")
    app.kill()
    need(dispatcher.ask("update.ann", Sequence=1)["result"] == "unknown", "it is read")
    App(fleet).do("ping")
    expect(
        until(lambda: len(arrivals) > 1, 30),
        "Ann's next arrival is not announced in 30 s",
    )
