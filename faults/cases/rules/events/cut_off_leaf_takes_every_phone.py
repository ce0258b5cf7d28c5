import time

from faults.kit.dispatch import App, Dispatcher
from faults.kit.leaves import hub_and_leaf, serve
from rig.case import case, expect
from rig.fleet import Fleet, setting, wait_ready
from rig.network import cut_tcp
from rig.process import HOMING


@case()
def cut_off_leaf_takes_every_phone(control: bool) -> None:
    """Two backends of three use a leaf node that loses its hub, where Ann's backend, the stream and dispatch are. In the control one does."""
    hub, leaf = hub_and_leaf(leaf_has_jetstream=False)
    hub.add_stream("E", "homing.ping.*")
    streams = 'dispatch.streams.ping="E"', 'dispatch.streams.domain="hub"'
    fleet = serve(Fleet(), f'dispatch.nats="{hub.url}"', *streams)
    app, dispatcher = App(fleet), Dispatcher(hub.url)
    app.do("listen", "saved 1")
    for server in leaf, hub if control else leaf:
        wait_ready(
            fleet.backend(
                *setting(f'dispatch.nats="{server.url}"', *streams), program=HOMING
            ).start()
        )
    cut_tcp([7422])
    for _ in range(25):
        time.sleep(1)
        if not app.does("saved 1", 25):
            result = dispatcher.ask("update.ann", "x", Sequence=1)["result"]
            grades = [it.grade() for it in fleet.backends]
            expect(
                False,
                f"Ann was sent off the one backend that works: no ping is saved in 25 s, an update is {result}, and the backends are {grades}",
            )
