import time

from faults.kit.dispatch import App, add_backend, start, stored
from faults.kit.pings import expect_restart
from rig.case import case, expect, need, until
from rig.fleet import wait_ready
from rig.nats import Nats


@case(tries=3)
def app_restarts_as_its_stream_returns(control: bool) -> None:
    """An app is killed while the stream is away, and starts on another backend just after it is back. In the control it waits 10 s."""
    server = Nats(jetstream=True).start()
    fleet, dispatcher = start(
        1, "dispatch.streams.ping=E", "backend.weight=1", server=server
    )
    pings, app = dispatcher.follow("ping.ann"), App(fleet)
    app.do("say 1", "say 2")
    wait_ready(
        add_backend(fleet, "dispatch.streams.ping=E", "backend.weight=1000").start()
    )
    need(until(lambda: len(pings) > 4, 30), "the ping is not tried again")
    app.kill()
    tries = len(pings)
    need(until(lambda: len(pings) > tries, 30, 0.01), "the ping is not tried again")
    server.add_stream("E", "homing.ping.*")
    time.sleep(10 * control)
    App(fleet).do("say 3")
    expect_restart(fleet, server, [1, 2], 3)
    expect(not control or len(stored(server)) == 3, "a ping that none passed is lost")
