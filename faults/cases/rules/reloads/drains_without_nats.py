"""A backend drains while NATS hangs, so it still holds a departure when its workers have stopped."""

import signal
import time

from faults.cases.rules.events.deposits import kinds_saved
from faults.kit.dispatch import App, Dispatcher, add_backend, start, wait_online
from rig.case import case, expect, need, until
from rig.fleet import Fleet, drain
from rig.nats import Nats

DRAIN = 10
ASKING = "drain", "127.0.1.1:5000"


def serving(
    is_hung: bool, limit: int = DRAIN, grace: int = DRAIN
) -> tuple[Fleet, Dispatcher, Nats, App]:
    server = Nats().start()
    times = f'backend.drain="{grace}s"', f'backend.drain_limit="{limit}s"'
    fleet, dispatcher = start(1, *times, server=server)
    app = App(fleet)
    app.do("ping")
    wait_online(dispatcher)
    if is_hung:
        server.pause()
    return fleet, dispatcher, server, app


@case()
def drain_by_command_counts_its_time_twice(control: bool) -> None:
    """A phone that is away holds up the workers. The control drains by SIGTERM."""
    fleet, _, _, app = serving(is_hung=True)
    [backend] = fleet.backends
    app.pause()
    if control:
        backend.signal(signal.SIGTERM)
    else:
        fleet.homing(*ASKING)
    # A backend's last words to NATS take up to 2 s.
    has_exited = until(lambda: not backend.process.is_running(), DRAIN + 4.5)
    expect(has_exited, "the wait for NATS outlasts backend.drain")


@case()
def repeated_drain_misses_a_draining_backend(control: bool) -> None:
    """The command is repeated until the backend exits. In the control NATS runs."""
    fleet, *_ = serving(is_hung=not control)
    [backend] = fleet.backends
    while backend.process.is_running():
        again = fleet.homing(*ASKING, check=False)
        if again.returncode:
            was_exiting = until(lambda: not backend.process.is_running(), 4)
            expect(was_exiting, f"a draining backend is missed: {again.stderr.strip()}")
        time.sleep(0.2)


def stop_in_an_outage(seconds: float, limit: int, is_asked_first: bool = False) -> None:
    fleet, _, server, _ = serving(is_hung=False, limit=limit)
    [backend] = fleet.backends
    server.kill()
    if is_asked_first:
        fleet.homing(*ASKING)
        need(until(lambda: "waiting for NATS" in backend.process.log(), 30), "no wait")
    backend.signal(signal.SIGTERM)
    time.sleep(seconds)
    server.start()
    need(until(lambda: not backend.process.is_running(), 30), "it drains on")
    has_dropped = "events that NATS has not taken" in backend.process.log()
    expect(not has_dropped, "a planned stop dropped an event that nobody had taken")


@case()
def drain_drops_a_departure_while_nats_is_away(control: bool) -> None:
    """NATS is down for longer than `backend.drain`, but far less than `backend.drain_limit`. In the control, for 2 s."""
    stop_in_an_outage(2 if control else DRAIN + 3, limit=120)


@case()
def first_signal_ends_a_drain_by_command(control: bool) -> None:
    """SIGTERM follows `homing drain`, once only events are left. The control has no command."""
    stop_in_an_outage(4, limit=120, is_asked_first=not control)


@case()
def outage_of_nats_outlasts_the_drain_limit(control: bool) -> None:
    """NATS is down until the backend has exited and been replaced. In the control it runs."""
    fleet, _, server, app = serving(is_hung=False, limit=4, grace=3)
    [backend] = fleet.backends
    if not control:
        server.kill()
    drain(backend)
    app.kill()
    has_dropped = "events that NATS has not taken" in backend.process.log()
    expect(not has_dropped, "a planned stop dropped an event that nobody had taken")
    add_backend(fleet).start()
    if not control:
        server.start()
    has_departed = until(lambda: "departed" in kinds_saved(server, backend), 30, 0.5)
    expect(has_departed, "her departure is never saved")
