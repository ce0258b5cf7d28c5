import time

from faults.kit.dispatch import App, add_backend, start, stored
from faults.kit.pings import expect_runs, wait_settled
from rig.case import case, need, until
from rig.fleet import wait_ready
from rig.nats import Nats


@case()
def app_restarts_onto_a_crowded_backend(control: bool) -> None:
    """While the stream is away, an app leaves 240 kB of pings, and restarts onto a backend that has 15 MB of others'. In the control that has none."""
    server, named = Nats(jetstream=True).start(), "dispatch.streams.ping=E"
    fleet, dispatcher = start(1, named, "backend.weight=1", server=server)
    pings, app = dispatcher.follow("ping.ann"), App(fleet)
    sizes = [*range(20_001, 20_014)]

    def post(app: App, sizes: list[int]) -> None:
        app.do(*(f"post {it}" for it in sizes))
        is_heard = until(lambda: sizes[-1] in [len(it.data) for it in pings], 30)
        need(is_heard, "a ping is not heard")

    post(app, sizes[:-1])
    app.kill()
    second = add_backend(fleet, named, "backend.weight=1000").start()
    wait_ready(second)
    for number in range(0 if control else 40):
        App(fleet, f"driver{number}").do(*["post 60000"] * 8)
    queued = "homing_dispatch_queued_bytes "
    need(control or until(lambda: second.metric(queued) > 15.3e6, 30), "it has room")
    post(App(fleet), sizes[-1:])
    time.sleep(4)
    # The second backend is thus the first to find the stream.
    fleet.backends[0].pause()
    server.add_stream("E", "homing.ping.*")
    time.sleep(3.5)
    fleet.backends[0].resume()
    wait_settled(fleet)
    kept = [len(it) - 20_000 for it in stored(server) if len(it) in sizes]
    expect_runs(kept, range(1, 13), [13])
