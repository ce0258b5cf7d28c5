"""What a cut between a backend and dispatch still costs."""

import signal
import time

from faults.cases.rules.events.split_nats import ROUTES, start_apart
from faults.kit.dispatch import App, Dispatcher, add_backend, start, wait_online
from rig.case import case, expect, need, until
from rig.fleet import setting, wait_ready
from rig.network import cut_tcp
from rig.process import HOMING, sh


@case()
def confirmed_ping_is_lost_in_a_cut(control: bool) -> None:
    """With the default settings, Ann pings while her backend's server is cut off. In the control it is not."""
    fleet, dispatcher = start_apart(far_weight=1000)
    pings, app = dispatcher.follow("ping.ann"), App(fleet)
    if not control:
        mend = cut_tcp(ROUTES)
        time.sleep(3)
    app.tell("saved 1")
    if not control:
        expect(not app.line(4), "a ping is confirmed that has not left its server")
        mend()
    expect((app.line(30) or "").startswith("ok"), "the ping is never saved")
    expect(until(lambda: pings, 15), "the ping never reaches dispatch")


@case()
def killed_backend_loses_the_arrival_that_it_holds(control: bool) -> None:
    """Ann arrives while her backend is cut from NATS, and it is then killed. In the control it runs on."""
    fleet, dispatcher = start()
    arrivals = dispatcher.follow("arrived.ann")
    [backend] = fleet.backends
    mend = cut_tcp([4222], "127.0.2.1")
    # The kernel would send on what a killed process had written to its old connection.
    need(until(lambda: "lost NATS" in backend.process.log(), 30), "it keeps NATS")
    app = App(fleet)
    need(until(lambda: backend.metric("homing_sessions "), 30), "she has no session")
    time.sleep(2)
    app.kill()
    if not control:
        backend.kill()
        # Its kernel would send what it had written, unless the machine went too.
        sh("ss -K dst 127.0.2.1")
        backend.start()
    mend()
    expect(until(lambda: arrivals, 20), "her arrival is never announced")


def expect_offline(dispatcher: Dispatcher) -> None:
    def is_offline() -> bool:
        return bool(
            dispatcher.ask("update.bob", "", 2, Sequence=1)["result"] == "offline"
        )

    expect(until(is_offline, 25, 0.5), "no answer is `offline` in 25 s")


@case()
def backend_without_nats_hides_who_is_offline(control: bool) -> None:
    """A backend with no phone is cut from NATS. In the control it is not."""
    fleet, dispatcher = start()
    wait_ready(add_backend(fleet).start())
    if not control:
        cut_tcp([4222], "127.0.2.2")
    expect_offline(dispatcher)


@case()
def stopping_backend_without_nats_hides_who_is_offline(control: bool) -> None:
    """Ann's backend is cut from NATS and drained, and waits with her departure. In the control there is no cut."""
    fleet, dispatcher = start(1, 'backend.drain="60s"')
    departures = dispatcher.follow("departed.ann")
    App(fleet).do("ping")
    wait_online(dispatcher)
    wait_ready(add_backend(fleet).start())
    mend = None if control else cut_tcp([4222], "127.0.2.1")
    fleet.backends[0].signal(signal.SIGTERM)
    expect_offline(dispatcher)
    if mend:
        mend()
    expect(until(lambda: departures, 30), "her departure is lost")


@case()
def larger_side_takes_the_phones_from_dispatch(control: bool) -> None:
    """Two backends of three are cut from dispatch and the stream. In the control one of two is."""
    fleet, dispatcher = start_apart(far_weight=0)
    App(fleet).do("listen", "ping")
    if not control:
        table = setting('dispatch.nats="nats://127.0.0.1:4223"')
        wait_ready(fleet.backend(*table, program=HOMING).start())
    departures = dispatcher.follow("departed.ann")
    cut_tcp(ROUTES)
    expect(not until(lambda: departures, 35), "Ann is sent away from dispatch's side")
