"""What a fleet does past its capacity, or when it only seems to be. These run on the virtual clock."""

import itertools
from typing import Any

from faults.cases.simulated import (
    ROOT,
    SCENARIOS,
    changed,
    expect_promises,
    simulate,
    without,
)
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
JUNK_UNDER_A_QUOTA = """
duration = "45s"
fleet = { balancers = 1, backends = 1, bridges = 0, links.bottleneck = { packets = 600, queue = "10s", of = "thread", quota = "4%" } }
networks.cell = { rtt = "60ms" }
phones.road = { count = 50, networks = ["cell"], ramp = "2s", ping = { size = "200B", every = "1s" } }
events = [{ at = "5s", do = "attack", kind = "junk", rate = 20_000, for = "10s" }]
"""


@case()
def longer_round_trip_passes_for_a_queue(control: bool) -> None:
    """The links to both balancers grow 40 ms longer, 20 s before some photos. In the control it is 200 s before."""
    later = changed(LONGER_LINKS, ('"25s"', '"205s"'), ('"30s"', '"210s"'))
    took = simulate(later if control else LONGER_LINKS)["photo_ms"]["p50"] / 1000
    expect(took <= 5, f"an idle fleet holds photos back for {took:.0f} s")


@case()
def longer_lossy_way_passes_for_a_queue(control: bool) -> None:
    """The same, on links that also lose a twentieth of their packets. In the control they only lose them."""
    delay = "0ms" if control else "20ms"
    lossy = 'delay = "20ms"', f'delay = "{delay}", loss = "5%"'
    took = simulate(changed(LONGER_LINKS, lossy))["photo_ms"]["p50"] / 1000
    expect(took <= 20, f"an idle fleet holds photos back for {took:.0f} s")


@case()
def longer_way_to_most_balancers_stops_photos(control: bool) -> None:
    """The way to three of five balancers grows by 40 ms, under a steady flow of photos. The control has no fault."""
    scenario = (SCENARIOS / "failures/longer-way-to-balancers.toml").read_text()
    if control:
        scenario = changed(scenario, ('delay = "40ms"', 'delay = "0ms"'))
    report = simulate(scenario)
    expect_promises(report)
    took, left = report["photo_ms"]["p99"] / 1000, report["photos"]["unfinished"]
    expect(took <= 3 and not left, f"photos take {took:.1f} s, and {left} are left")


@case()
def quota_breaks_sessions_under_too_many_moves(control: bool) -> None:
    """A balancer with a CPU quota gets too many moves. In the control it has the same capacity, and no quota."""
    whole_core = changed(MOVES_UNDER_A_QUOTA, (', quota = "10%"', ""))
    report = simulate(whole_core if control else MOVES_UNDER_A_QUOTA, "--seed", "3")
    broken = report["sessions"]["broken"]
    expect(not broken, f"{broken} sessions broke")


@case()
def quota_starves_bystanders_moves(control: bool) -> None:
    """That balancer gets more moves still, and 50 other phones move now and then. In the control only those move."""
    more = (
        ("count = 300", "count = 1000"),
        ("hard = 1200", f"hard = {0 if control else 3000}"),
    )
    # Most seeds show it on the smaller balancer, and few on the larger.
    for packets, seed in itertools.product((750, 1500), range(1, 25)):
        size = "packets = 1500", f"packets = {packets}"
        scenario = changed(MOVES_UNDER_A_QUOTA, *more, size)
        report = simulate(scenario, "--seed", str(seed))
        took = report["handover"]["by_group"]["others"]["stall_ms"]["max"] / 1000
        expect(took <= 3, f"a bystander's move takes {took:.1f} s")


@case()
def tiny_quota_prolongs_a_flood(control: bool) -> None:
    """Junk swamps a balancer with a tiny CPU quota until second 15. In the control it has the same capacity, and no quota."""
    whole_core = changed(JUNK_UNDER_A_QUOTA, (', quota = "4%"', ""))
    for seed in range(1, 9):
        scenario = whole_core if control else JUNK_UNDER_A_QUOTA
        seconds = simulate(scenario, "--seed", str(seed))["work_by_second"]["road"]
        idle = [at for at, it in enumerate(seconds[:45]) if it["pings"] < 25]
        late = max(idle) + 1 - 15
        expect(late <= 10, f"under half of the pings pass for {late} s after the flood")


def lose_a_third(control: bool, packets: int, *options: str) -> dict[str, Any]:
    scenario = (ROOT / "faults/scenarios/third-is-lost.toml").read_text()
    scenario = changed(scenario, ("packets = 1700", f"packets = {packets}"))
    scenario = without(scenario, "kill", "attack") if control else scenario
    return simulate(scenario, *options)


@case()
def lost_zone_slows_moves(control: bool) -> None:
    """A third of a fleet is lost under a flood of handshakes. The control has neither."""
    for seed in 1, 2:
        report = lose_a_third(control, 1700, "--seed", str(seed))
        delay = report["handover"]["all"]["excess_ms"]["p99"]
        expect(delay <= 300, f"the handover delay is {delay:.0f} ms at p99")


@case()
def lost_zone_leaves_sessions_unanswered(control: bool) -> None:
    """The same, on links that are a fifth fuller."""
    for seed in 1, 2, 3:
        report = lose_a_third(control, 1400, "--seed", str(seed))
        unanswered = report["violations"]["P4"]
        expect(not unanswered, f"sessions go unanswered {unanswered} times")


@case()
def standbys_fill_a_fleet_again(control: bool) -> None:
    """The first of these for longer, and every phone has a cold standby. The control has no faults."""
    scenario = changed(
        (ROOT / "faults/scenarios/third-is-lost.toml").read_text(),
        ('networks = ["cell", "wifi"]', 'networks = ["wifi"]\ncold_standby = "cell"'),
        ("moves = { soft = 9, hard = 9, rebind = 12 }", ""),
        ('duration = "45s"', 'duration = "70s"'),
        ('settle = "10s"', 'settle = "30s"'),
        ('for = "20s"', 'for = "40s"'),
    )
    report = simulate(without(scenario, "kill", "attack") if control else scenario)
    wait = report["update_delay_ms"]["p99"] / 1000
    expect(wait <= 30, f"updates wait {wait:.0f} s at p99")
