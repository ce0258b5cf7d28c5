import time

from faults.kit.dispatch import App, Dispatcher, start
from rig.case import case, expect, need, until
from rig.fleet import setting, wait_ready
from rig.nats import Nats, join
from rig.process import HOMING


@case()
def arrival_is_lost_with_a_route(control: bool) -> None:
    """Ann is `offline`, and arrives while the dispatcher's server is out of the cluster. The stream is there too. In the control it stays."""
    far, near = join(Nats(1), Nats(0))
    fleet, _ = start(server=near)
    table = setting(f'dispatch.nats="{far.url}"', "backend.weight=0")
    wait_ready(fleet.backend(*table, program=HOMING).start())
    dispatcher = Dispatcher(far.url)
    arrivals = dispatcher.follow("arrived.ann")
    need(dispatcher.settle("update.ann", Sequence=1) == "offline", "she is online")
    if not control:
        far.pause()
        is_cut = until(
            lambda: "Router connection closed: Stale" in near.process.log(), 30
        )
        need(is_cut, "the route stays")
        time.sleep(3)
    app = App(fleet)
    app.do("post 1")
    if not control:
        far.resume()
    expect(until(lambda: arrivals, 30), "no arrival follows `offline`")
