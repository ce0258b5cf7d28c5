"""Watches must never make a move slow. A balancer slows them only once a queue stands, and phones hear of that a period later."""

from faults.cases.simulated import changed, simulate
from rig.case import case, expect

SMALL_LINK = """
duration = "40s"
fleet = { balancers = 1, backends = 2, links = { bottleneck = { packets = 650, queue = "200ms" } } }
networks.cell = { rtt = "60ms" }
[phones.all]
ramp = "20s"
count = 300
ping = { size = "200B", every = "10s" }
update = { size = "1KB", every = "6s" }
networks = ["cell"]
moves = { hard = 5 }
"""


@case()
def watches_slow_moves_as_a_link_first_fills(control: bool) -> None:
    """Phones connect until their watches fill a small link. In the control they send none."""
    never = changed(SMALL_LINK, ("count =", 'watch = "never"\ncount ='))
    for seed in range(1, 25):
        report = simulate(never if control else SMALL_LINK, "--seed", str(seed))
        broken = sum(report["violations"].values())
        expect(not broken, f"watches break a promise {broken} times")
