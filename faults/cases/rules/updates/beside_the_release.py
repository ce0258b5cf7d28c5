"""Updates while the last release's backends and apps run beside this one's."""

import time
from pathlib import Path

from faults.cases.migrations import OLD, migrate, old_fleet
from faults.cases.rules.updates.retries import (
    expect_replaced,
    listen,
    push,
    wait_shown,
)
from faults.kit.dispatch import App, Dispatcher, add_backend, start, wait_online
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, Node, drain, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING, Process


class ReleasedApp(App):
    def __init__(self, fleet: Fleet) -> None:
        self.seen = []
        Path("phone-ann").mkdir(exist_ok=True)
        program = "env", "-C", "phone-ann", OLD.with_name("fault-probe")
        words = "courier", PUBLIC, fleet.ca, fleet.token()
        Process.__init__(self, "released-app", *program, *words)


def site() -> tuple[Fleet, Nats, Dispatcher]:
    server, fleet = Nats().start(), old_fleet(Ledger())
    migrate(fleet)
    return fleet, server, Dispatcher(server.url)


def run_backend(fleet: Fleet, program: Path) -> Node:
    backend = add_backend(fleet, 'backend.drain="1s"')
    backend.argv[0] = program
    wait_ready(backend.start())
    return backend


@case()
def keys_outlast_an_upgrade_a_return_and_its_finish(control: bool) -> None:
    """Each backend in turn has a route replaced, which the next must refuse, though its replacement has expired. In the control all are new."""
    fleet, _, dispatcher = site()
    programs = [HOMING if control else OLD, HOMING] * 2
    for turn, program in enumerate([*programs, HOMING]):
        if turn == len(programs):
            migrate(fleet, "--finish")
        backend = run_backend(fleet, program)
        for key in range(turn):
            result = push(dispatcher, 1, Key=key, Keep=1)
            expect(result == "superseded", f"backend {turn} calls {key} `{result}`")
        need(push(dispatcher, 2, Key=turn, Keep=1) == "kept", "it is not kept")
        drain(backend)
    left = fleet.ledger and fleet.ledger.sql(
        "SELECT count(*) FROM homing.kept WHERE expires_us >= 2 ^ 62"
    )
    expect(left == "0", f"{left} marks are left among the updates")


@case()
def released_app_is_not_shown_a_replaced_route(control: bool) -> None:
    """It reads route 2 and 1,024 plain updates. The backend is upgraded, and route 1 is retried. In the control it is only restarted."""
    fleet, _, dispatcher = site()
    backend = run_backend(fleet, OLD)
    need(push(dispatcher, 1) == push(dispatcher, 2) == "kept", "unkept")
    app = ReleasedApp(fleet)
    app.do("listen", "ping")
    wait_shown(app, "route-2")
    for n in range(3, 3 + 1024):
        need(dispatcher.settle("update.ann", "eta", Sequence=n) == "read", "unread")
    drain(backend)
    run_backend(fleet, OLD if control else HOMING)
    app.do("ping", seconds=60)
    wait_online(dispatcher)
    expect_replaced(dispatcher, app)


@case()
def upgraded_app_drops_a_keyed_update(control: bool) -> None:
    """The released app reads plain update 1, and is upgraded. Then comes a key's update 1. In the control the app was new all along."""
    fleet, dispatcher = start()
    first = App(fleet) if control else ReleasedApp(fleet)
    first.do("listen", "ping")
    wait_online(dispatcher)
    need(dispatcher.settle("update.ann", "eta", Sequence=1) == "read", "it is unread")
    first.kill()
    app = listen(fleet)
    result = push(dispatcher, 1)
    need(result in ("read", "kept"), f"the route is {result}")
    expect(
        until(lambda: app.seen == ["route-1"], 10),
        f"the route is answered `{result}`, and the app shows {app.seen}",
    )


@case()
def presence_is_unknown_beside_a_released_backend(control: bool) -> None:
    """Apps on a new backend have been dead for 27 s, and the other backend is released. In the control it is new too."""
    fleet, _, dispatcher = site()
    run_backend(fleet, HOMING)
    drivers = [f"driver-{n}" for n in range(24)]
    for driver in drivers:
        app = App(fleet, driver)
        app.do("ping")
        app.kill()
    run_backend(fleet, HOMING if control else OLD)
    time.sleep(27)
    need(dispatcher.settle("presence.nobody") == "offline", "the roll is not whole")
    unknown = [
        driver
        for driver in drivers
        if all(
            dispatcher.ask(f"presence.{driver}")["result"] != "online" for _ in range(3)
        )
    ]
    expect(not unknown, f"with no fault, presence stays unknown for {unknown}")


@case()
def nats_outage_empties_released_backends(control: bool) -> None:
    """All of NATS is down for 25 s, with one released backend and one new. In the control both are released."""
    fleet, server, dispatcher = site()
    run_backend(fleet, OLD)
    App(fleet).do("ping")
    run_backend(fleet, OLD if control else HOMING)
    wait_online(dispatcher)
    before = dispatcher.ask("presence.ann")
    server.kill()
    time.sleep(25)
    states = [it.get("/ready") for it in fleet.backends]
    server.start()
    time.sleep(8)
    wait_online(dispatcher)
    after = dispatcher.ask("presence.ann")
    need("session" in before and "session" in after, "presence names no session")
    expect(
        before["session"] == after["session"] and states[0] == states[1],
        f"the session went from {before['session']} to {after['session']}, and /ready gave {states}",
    )
