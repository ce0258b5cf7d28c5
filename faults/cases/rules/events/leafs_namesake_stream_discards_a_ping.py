import time

from faults.kit.dispatch import App, stored
from faults.kit.leaves import hub_and_leaf, serve
from rig.case import case, expect
from rig.fleet import Fleet


@case()
def leafs_namesake_stream_discards_a_ping(control: bool) -> None:
    """The leaf has a stream of small pings with the name of the hub's. In the control it has another name."""
    hub, leaf = hub_and_leaf(leaf_has_jetstream=True)
    hub.add_stream("E", "homing.ping.*")
    name = "F" if control else "E"
    leaf.api(
        f"STREAM.CREATE.{name}",
        name=name,
        subjects=["homing.ping.*"],
        max_msg_size=1000,
    )
    streams = 'dispatch.streams.ping="E"', 'dispatch.streams.domain="hub"'
    app = App(serve(Fleet(), f'dispatch.nats="{leaf.url}"', *streams))
    app.do("saved 10")
    hub.stop()
    app.do("post 2000", "post 11")
    time.sleep(2)
    hub.start()
    app.do("saved 12", seconds=30)
    sizes = [len(it) for it in stored(hub)]
    expect(
        sizes == [10, 2000, 11, 12],
        f"of pings of 10, 2000, 11 and 12 bytes, the named stream, which has no limit, has {sizes}",
    )
