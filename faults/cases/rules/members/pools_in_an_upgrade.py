"""A balancer of the last release knows nothing of pools."""

from faults.kit.pools import A, B, PlainFleet, naming
from rig.case import case, expect, expect_soon
from rig.fleet import wait_ready
from rig.process import HOMING, release


@case()
def pools_behind_the_last_releases_balancer(control: bool) -> None:
    """Phones reach only that balancer. In the control it is of this release."""
    first, second = naming("first"), naming("second")
    fleet = PlainFleet("tcp", first)
    old = HOMING if control else release("cf46680e")
    balancers = fleet.balancer(1, program=old), fleet.balancer(2, "127.0.0.1:4444")
    wait_ready(*balancers, fleet.backend(1, first, A), fleet.backend(2, second, B))
    for public, service in (A, "first"), (B, "second"):
        heard = [fleet.greeting(public) for _ in range(10)]
        expect(set(heard) == {service}, f"sessions to {public} reach {heard}")

    def lists_addresses() -> bool:
        nodes = fleet.status()[0]["nodes"]
        return [it["serves"] for it in nodes if it["role"] == "backend"] == [[A], [B]]

    # Either balancer's account may be the fresher, and only one knows the addresses.
    expect_soon(lists_addresses, "status lists them")
    expect(all(lists_addresses() for _ in range(12)), "status forgets them")
    expect_soon(lambda: not fleet.status()[1], "status succeeds")

    # One of that release names no address, so it serves all.
    wait_ready(fleet.backend(3, naming("any"), program=release("cf46680e")))
    expect_soon(lambda: fleet.greeting(B) == "any", "the old backend gets a session")
