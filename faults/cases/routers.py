"""What a router that is slow to notice a dead balancer does with the others' grades."""

from faults.cases.simulated import simulate
from rig.case import case, expect

HALF_LOST = """
duration = "20s"
fleet = { balancers = 2, backends = 2, failover = "10s" }
networks.cell = { rtt = "60ms" }
phones.road = { count = 200, networks = ["cell"], ramp = "2s", ping = { size = "200B", every = "2s" } }
[[events]]
at = "5s"
do = "cut"
target = "balancer"
"""


@case()
def slow_router_prefers_a_dead_balancer(control: bool) -> None:
    """One of two balancers vanishes, and the router takes 10 s to notice. The control has three."""
    scenario = HALF_LOST.replace("balancers = 2", f"balancers = {2 + control}")
    wait = simulate(scenario)["ping_ms"]["all"]["p99"]
    expect(wait < 2000, f"pings wait for the router: {wait:.0f} ms at p99")


def expect_quick_pings(scenario: str) -> None:
    wait = simulate(scenario)["ping_ms"]["all"]["max"]
    expect(wait < 3000, f"pings wait for the router: {wait:.0f} ms at most")


@case()
def slower_router_prefers_a_dead_balancer(control: bool) -> None:
    """One of two balancers vanishes, and the router takes 20 s to notice. In the control it takes 10 s."""
    slower = HALF_LOST.replace('"10s"', '"20s"')
    for seed in 1, 2, 3, 4:
        expect_quick_pings(f"seed = {seed}\n{HALF_LOST if control else slower}")


@case()
def router_prefers_a_quorum_that_died_with_a_backend(control: bool) -> None:
    """Two of three balancers vanish with a backend, and the router takes 10 s to notice. In the control the backend stays."""
    scenario = HALF_LOST.replace("balancers = 2", "balancers = 3") + "count = 2\n"
    backend = '[[events]]\nat = "5s"\ndo = "cut"\ntarget = "backend"'
    expect_quick_pings(scenario + backend * (not control))
