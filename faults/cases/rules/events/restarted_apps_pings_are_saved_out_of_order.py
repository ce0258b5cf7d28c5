import json
import random
import time

from faults.kit.dispatch import App, start, stored
from faults.kit.pings import expect_restart
from rig.case import case, need, until
from rig.nats import Nats, join


@case(tries=6)
def restarted_apps_pings_are_saved_out_of_order(control: bool) -> None:
    """An app restarts, onto another backend, while the stream of pings is away. In the control the stream stays."""
    restart(control, pauses=False)


@case()
def paused_backends_pings_are_saved_out_of_order(control: bool) -> None:
    """The same, but the first backend is paused when the stream returns."""
    restart(control, pauses=True)


def restart(control: bool, pauses: bool) -> None:
    plain, *others = servers = join(*(Nats(n, jetstream=n > 0) for n in range(4)))
    others[0].add_stream("E", "homing.ping.*")
    holder = servers[others[0].leader("E")]
    fleet, dispatcher = start(2, "dispatch.streams.ping=E", server=plain)
    pings, arrivals = dispatcher.follow("ping.ann"), dispatcher.follow("arrived.ann")

    def run_app() -> tuple[App, str]:
        before, app = len(arrivals), App(fleet)
        need(until(lambda: len(arrivals) > before, 30), "Ann does not arrive")
        return app, json.loads(arrivals[-1].data)["backend"]

    def report(app: App, numbers: range) -> None:
        app.do(*(f"say {it}" for it in numbers))
        last = str(numbers[-1]).encode()
        need(until(lambda: any(it.data == last for it in pings), 30), "none is heard")

    app, first = run_app()
    if not control:
        holder.kill()
    report(app, range(1, 11))
    app.kill()
    time.sleep(1.5)
    backend = first
    while backend == first:
        app, backend = run_app()
        if backend == first:
            app.kill()
    report(app, range(11, 14))
    # Each backend tries again every 3 s, and the first to do so after the outage goes first.
    time.sleep(random.uniform(0, 3))
    [former] = [
        it for it in fleet.backends if f'NATS","backend":"{first}' in it.process.log()
    ]
    if pauses:
        former.pause()
    if not control:
        holder.start()
    if pauses:
        need(
            until(lambda: b"13" in stored(holder), 60), "the later pings are not saved"
        )
        former.resume()
    expect_restart(fleet, holder, range(1, 11), 11, 12, 13)
