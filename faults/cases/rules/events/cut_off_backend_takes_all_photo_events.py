import time
from pathlib import Path

from faults.kit.dispatch import App, Dispatcher
from faults.kit.leaves import hub_and_leaf, serve
from rig.case import case, expect, need, until
from rig.fleet import Fleet, setting, wait_ready
from rig.network import cut_tcp
from rig.process import HOMING


@case()
def cut_off_backend_takes_all_photo_events(control: bool) -> None:
    """The photos' relay is on a leaf that loses the hub, with two backends and the subscriber. The leaf has a stream with the name of the hub's. In the control it has none."""
    hub, leaf = hub_and_leaf(leaf_has_jetstream=True)
    if not control:
        leaf.add_events()
    domain = 'dispatch.streams.domain="hub"'
    own = f'dispatch.nats="{leaf.url}"', "backend.weight=0"
    fleet = Fleet()
    relay = fleet.backend(*setting(*own, domain), program=HOMING)
    relay.start()
    need(until(lambda: "publishing photos" in relay.process.log(), 30), "no relay")
    serve(fleet, f'dispatch.nats="{hub.url}"', domain)
    table = setting(f'dispatch.nats="{hub.url}"', domain)
    wait_ready(fleet.backend(*table, program=HOMING).start())
    events, app = Dispatcher(hub.url).follow("photo.ann"), App(fleet, kind="items")
    cut_tcp([7422])
    is_apart = until(lambda: not relay.metric("homing_dispatch_connected"), 30)
    need(is_apart, "the relay still hears the others")
    time.sleep(2)
    (body := Path("body").absolute()).write_text("x")
    for number in range(5):
        app.do(f"upload parcel{number} status {body}")
    is_whole = until(lambda: len({it.data for it in events}) == 5, 20)
    expect(
        is_whole, f"the subscriber beside Ann's backend has {len(events)} of 5 events"
    )
