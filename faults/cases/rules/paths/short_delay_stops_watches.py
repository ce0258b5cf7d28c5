"""A brief rise in the delay from its backends must not pass for a link that is full again and again."""

from faults.cases.simulated import changed, simulate, without
from rig.case import case, expect

SCENARIO = """
duration = "90s"
fleet = { balancers = 2, backends = 2 }
networks.cell = { rtt = ["40ms", "90ms"], nat_timeout = "30s" }
phones.road = { count = 600, networks = ["cell"], ramp = "5s", ping = { size = "200B", every = "8s" }, update = { size = "1KB", every = "6s" }, moves = { rebind = 13 } }
[[events]]
at = "10s"
do = "degrade"
target = "balancer"
count = 2
delay = "20ms"
for = "2s"
"""


@case()
def short_delay_stops_watches(control: bool) -> None:
    """The way to the balancers is 20 ms longer for 2 s, and no link is full. In the control it stays as it is."""
    report = simulate(without(SCENARIO, "degrade") if control else SCENARIO)
    wait = report["update_delay_ms"]["p99"]
    expect(wait <= 1000, f"updates wait for slowed watches: {wait:.0f} ms at p99")


@case()
def stalls_stop_watches(control: bool) -> None:
    """Every link stalls a tenth of the time, and none is full. In the control none stalls."""
    stalls = 'links.hosts = { stalled = "10%", for = ["20ms", "300ms"], balancer_packets = 2_000 }'
    fleet = ("backends = 2", "backends = 8" + f", {stalls}" * (not control))
    report = simulate(changed(without(SCENARIO, "degrade"), fleet))
    wait = report["update_delay_ms"]["p99"]
    expect(wait <= 1000, f"updates wait for slowed watches: {wait:.0f} ms at p99")


@case()
def heavy_stalls_stop_watches(control: bool) -> None:
    """Busy links stall three tenths of the time, so that their stalls run together. In the control it is one tenth."""
    share = 10 if control else 30
    stalls = f'stalled = "{share}%", for = ["20ms", "300ms"], balancer_packets = 2_600'
    fleet = "backends = 2", f"backends = 40, links.hosts = {{ {stalls} }}"
    scenario = changed(without(SCENARIO, "degrade"), fleet, ('"90s"', '"45s"'))
    for seed in range(1, 2 if control else 5):
        wait = simulate(scenario, "--seed", str(seed))["update_delay_ms"]["p99"]
        expect(wait <= 1500, f"updates wait for slowed watches: {wait:.0f} ms at p99")
