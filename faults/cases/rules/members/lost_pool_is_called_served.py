"""docs/pools.md: `/ready?serves=` fails, and `homing_pool_served` is 0, while an address has no backend."""

from faults.kit.pools import A, B, PlainFleet, naming
from rig.case import case, expect, need, until
from rig.fleet import wait_ready
from rig.network import drop


@case()
def lost_pool_is_called_served(control: bool) -> None:
    """The machine of a pool's only backend loses power. In the control only its process dies."""
    one, other = naming("one"), naming("other")
    fleet = PlainFleet("tcp", one, balancers=3)
    balancers = [fleet.balancer(n) for n in (1, 2, 3)]
    backends = fleet.backend(1, one, A), fleet.backend(2, other, B)
    wait_ready(*balancers, *backends)

    def words() -> set[tuple[str, float]]:
        gauge = f'homing_pool_served{{address="{B}"}}'
        return {(it.get(f"/ready?serves={B}")[1], it.metric(gauge)) for it in balancers}

    need(until(lambda: words() == {("ready", 1)}, 10), f"they say {words()}")
    if not control:
        drop("ip daddr 10.9.2.2 drop; ip saddr 10.9.2.2")
    backends[1].kill()
    is_told = until(lambda: words() == {("unserved", 0)}, 30, 0.5)
    expect(
        is_told, f"30 s after a pool's last backend was lost, balancers say {words()}"
    )
