"""An app leaves two pings with one backend while their stream is away, and its next run reaches another."""

import time
from collections.abc import Callable

from faults.kit.dispatch import App, add_backend, start
from faults.kit.pings import expect_restart
from rig.case import case, need, until
from rig.fleet import Fleet, wait_ready
from rig.nats import Nats
from rig.network import cut_tcp


def restart(story: Callable[[Fleet, Nats], None]) -> None:
    server, named = Nats(jetstream=True).start(), "dispatch.streams.ping=E"
    fleet, dispatcher = start(1, named, "backend.weight=1", server=server)
    pings, app = dispatcher.follow("ping.ann"), App(fleet)
    app.do("say 1", "say 2")
    wait_ready(add_backend(fleet, named, "backend.weight=1000").start())
    need(until(lambda: len(pings) > 2, 30), "the ping is not tried again")
    app.kill()
    story(fleet, server)
    expect_restart(fleet, server, [1, 2], 3)


def pause(seconds: float) -> None:
    def story(fleet: Fleet, server: Nats) -> None:
        if seconds:
            fleet.backends[0].pause()
        server.add_stream("E", "homing.ping.*")
        App(fleet).do("say 3")
        time.sleep(seconds)
        fleet.backends[0].resume()

    restart(story)


@case()
def app_restarts_during_a_short_pause(control: bool) -> None:
    """The first backend is paused until 2 s after the new run's ping. In the control it runs."""
    pause(0 if control else 2)


@case()
def app_restarts_during_a_long_pause(control: bool) -> None:
    """The same, but until 12 s after."""
    pause(0 if control else 12)


@case()
def app_restarts_while_nats_is_away(control: bool) -> None:
    """Both backends lose NATS, and the second regains it 2 s before the first. In the control the first is first."""

    def story(fleet: Fleet, server: Nats) -> None:
        mends = [cut_tcp([4222], f"127.0.2.{it}") for it in (1, 2)]
        time.sleep(4)
        server.add_stream("E", "homing.ping.*")
        App(fleet).do("say 3")
        for it in (0, 1) if control else (1, 0):
            mends[it]()
            log = fleet.backends[it].process.log
            need(
                until(lambda: log().count("connected to NATS") > 1, 30),  # noqa: B023
                "a backend does not return to NATS",
            )
            time.sleep(2)

    restart(story)
