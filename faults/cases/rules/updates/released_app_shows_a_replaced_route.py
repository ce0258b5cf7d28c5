import time

from faults.kit.dispatch import App, Dispatcher, add_backend, wait_online
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain, wait_ready
from rig.nats import Nats
from rig.process import HOMING, Process, release

EARLIER = release("a895c637")


class ReleasedApp(App):
    def __init__(self, fleet: Fleet) -> None:
        self.seen = []
        program = EARLIER.with_name("fault-probe")
        words = "courier", PUBLIC, fleet.ca, fleet.token()
        Process.__init__(self, "released-app", program, *words)


@case()
def released_app_shows_a_replaced_route(control: bool) -> None:
    """An app of a895c637 reads route 2 and 1,024 plain updates. The backend is upgraded, and route 1 is retried. In the control it is only restarted."""
    server, fleet = Nats().start(), Fleet()
    fleet.balancer(listen=PUBLIC).start()
    backend = add_backend(fleet, 'backend.drain="1s"')
    backend.argv[0] = EARLIER
    wait_ready(backend.start())
    dispatcher = Dispatcher(server.url)

    def route(sequence: int) -> str:
        headers = {"Sequence": sequence, "Keep": 3600, "Key": "route"}
        return dispatcher.settle("update.ann", f"route-{sequence}", **headers)

    need(route(1) == route(2) == "kept", "the routes are not kept")
    app = ReleasedApp(fleet)
    app.do("listen", "ping")
    need(until(lambda: app.seen == ["route-2"], 20), f"the app shows {app.seen}")
    for n in range(3, 3 + 1024):
        need(dispatcher.settle("update.ann", "eta", Sequence=n) == "read", "unread")
    drain(backend)
    backend.argv[0] = EARLIER if control else HOMING
    wait_ready(backend.start())
    app.do("ping", seconds=60)
    wait_online(dispatcher)
    result = route(1)
    time.sleep(3)
    routes = [it for it in app.seen if it != "eta"]
    expect(
        routes == ["route-2"],
        f"the retry of route 1 is answered `{result}`, and the app shows {routes}",
    )
