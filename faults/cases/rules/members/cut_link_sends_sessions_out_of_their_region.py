"""One of the east's two balancers is cut from the east's backend, which the other still reaches."""

from faults.kit.pools import A, B, PlainFleet, naming
from rig.case import case, expect, until
from rig.fleet import setting, wait_ready
from rig.network import cut


@case()
def cut_link_sends_sessions_out_of_their_region(control: bool) -> None:
    """The control has no cut."""
    fleet = PlainFleet("tcp", naming("east"), balancers=3)
    nodes = []
    for n, (region, public) in enumerate([("east", A), ("east", A), ("west", B)], 1):
        own = setting(f"node.region={region}", "balancer.shared=true")
        nodes.append(
            fleet.node("balancer", f"10.9.1.{n}:4434", "--listen", public, *own)
        )
    for n, region in enumerate(["east", "west"], 1):
        own = setting(f"node.region={region}", f'forward.to="{naming(region)}"')
        nodes.append(fleet.node("backend", f"10.9.2.{n}:5000", *own))
    wait_ready(*nodes)
    if not control:
        cut(["10.9.1.1"], ["10.9.2.1"])

    def go_west() -> bool:
        """Half of them come by each balancer, and a few may go before the fleet has noticed the cut."""
        return [fleet.greeting(A) for _ in range(20)].count("west") > 4

    expect(not until(go_west, 30), "the east's new sessions go to the west")
