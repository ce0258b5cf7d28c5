from faults.kit.dispatch import App
from faults.kit.leaves import hub_and_leaf, serve
from rig.case import case, expect
from rig.fleet import Fleet, setting


@case()
def check_asks_the_leafs_jetstream(control: bool) -> None:
    """Backends reach the hub's stream through a leaf node. In the control they dial the hub."""
    hub, leaf = hub_and_leaf(leaf_has_jetstream=True)
    hub.add_stream("E", "homing.ping.*")
    url = (hub if control else leaf).url
    settings = (
        f'dispatch.nats="{url}"',
        'dispatch.streams.ping="E"',
        'dispatch.streams.domain="hub"',
    )
    fleet = serve(Fleet(), *settings)
    App(fleet).do("saved 10")
    done = fleet.homing("check", *setting(*settings), check=False)
    expect(
        not done.returncode,
        f"pings are saved, but check exits with {done.returncode}: {done.stderr.strip()}",
    )
