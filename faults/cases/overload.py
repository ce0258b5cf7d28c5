"""What a fleet does past its capacity, or when it only seems to be. These run on the virtual clock."""

from faults.cases.simulated import changed, simulate
from rig.case import case, expect

LONGER_LINKS = """
duration = "30s"
settle = "120s"
fleet = { balancers = 2, backends = 2 }
networks.cell = { rtt = "60ms", speed = "5Mbit" }
phones.road = { count = 100, networks = ["cell"], ramp = "1s", ping = { size = "200B", every = "2s" } }
events = [
    { at = "5s", do = "degrade", target = "balancer", count = 2, delay = "20ms" },
    { at = "25s", do = "burst", group = "road", kind = "photo", size = "250KB", over = "2s" },
]
"""
MOVES_UNDER_A_QUOTA = """
duration = "16s"
settle = "20s"
fleet = { balancers = 1, backends = 3, links.bottleneck = { packets = 1500, queue = "3s", of = "thread", quota = "10%" } }
networks.cell = { rtt = ["40ms", "90ms"] }
phones.others = { count = 50, networks = ["cell"], ramp = "1s", moves = { hard = 10 } }
phones.load = { count = 300, networks = ["cell"], ramp = "3s", moves = { hard = 1200 } }
"""


@case()
def longer_round_trip_passes_for_a_queue(control: bool) -> None:
    """The links to both balancers grow 40 ms longer, 20 s before some photos. In the control it is 200 s before."""
    later = changed(LONGER_LINKS, ('"25s"', '"205s"'), ('"30s"', '"210s"'))
    took = simulate(later if control else LONGER_LINKS)["photo_ms"]["p50"] / 1000
    expect(took <= 5, f"an idle fleet holds photos back for {took:.0f} s")


@case()
def quota_breaks_sessions_under_too_many_moves(control: bool) -> None:
    """A balancer with a CPU quota gets too many moves. In the control it has the same capacity, and no quota."""
    whole_core = changed(MOVES_UNDER_A_QUOTA, (', quota = "10%"', ""))
    report = simulate(whole_core if control else MOVES_UNDER_A_QUOTA, "--seed", "3")
    broken = report["sessions"]["broken"]
    expect(not broken, f"{broken} sessions broke")
