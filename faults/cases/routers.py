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
