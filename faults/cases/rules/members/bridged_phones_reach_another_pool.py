"""A client dials one pool by TCP, and must not reach the service of another."""

from concurrent.futures import ThreadPoolExecutor

from faults.kit.pools import A, B, PlainFleet, naming
from rig.case import case, expect, until
from rig.fleet import setting, wait_ready
from rig.network import drop
from rig.process import HOMING, release

DIALS = 16


def expect_b_never_leads_to_a(fleet: PlainFleet) -> None:
    """Each connection to a bridge takes a balancer by lot, so there are many."""

    def greetings() -> list[str]:
        with ThreadPoolExecutor(DIALS) as pool:
            return list(pool.map(fleet.greeting, [B] * DIALS))

    expect(
        not until(lambda: "first" in greetings(), 40),
        "a client that dialled B reaches the service of A",
    )


@case()
def bridge_gives_another_pools_phone_its_own_service(control: bool) -> None:
    """A's bridge listens on every address, as by default, and UDP is blocked. In the control it listens on A alone."""
    first, second = naming("first"), naming("second")
    fleet = PlainFleet("tcp", first, balancers=1)
    nodes = fleet.balancer(1), fleet.backend(1, first, A), fleet.backend(2, second, B)
    own = "--listen", A if control else "[::]:4433", *setting(f'bridge.serves="{A}"')
    wait_ready(*nodes, fleet.node("bridge", "10.9.3.1:4400", *own))
    drop("udp dport 4433")
    expect_b_never_leads_to_a(fleet)


@case()
def old_balancer_gives_a_bridged_phone_another_pool(control: bool) -> None:
    """One balancer of two is of the last release, and B's only backend is killed. In the control both are new."""
    first, second = naming("first"), naming("second")
    fleet = PlainFleet("tcp", first)
    old = fleet.balancer(1, program=HOMING if control else release("cf46680e"))
    nodes = old, fleet.balancer(2), fleet.backend(1, first, A)
    lost = fleet.backend(2, second, B)
    own = "--listen", B, *setting(f'bridge.serves="{B}"')
    wait_ready(*nodes, lost, fleet.node("bridge", "10.9.3.1:4400", *own))
    lost.kill()
    drop("udp dport 4433")
    expect_b_never_leads_to_a(fleet)
