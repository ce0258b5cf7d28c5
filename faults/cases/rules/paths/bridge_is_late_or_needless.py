"""A phone should reach a bridge soon where UDP fails, and never where it works. These run on the virtual clock."""

from typing import Any

from faults.cases.simulated import SCENARIOS, changed, simulate
from rig.case import case, expect

BLOCKED_LATER = """
duration = "12s"
settle = "60s"
fleet = { balancers = 2, backends = 2 }
networks.depot = { rtt = "30ms" }
phones.drivers = { count = 5, networks = ["depot"], ramp = "1s", ping = { size = "200B", every = "1s" } }
[[events]]
at = "10s"
do = "network"
network = "depot"
set.udp = "blocked"
"""
FALSE_ALARM = """
[[events]]
at = "5s"
do = "pause"
target = "balancer"
count = 2
for = "2s"
"""
QUIET_BEHIND_CUTS = """
duration = "120s"
settle = "30s"
fleet = { balancers = 2, backends = 2 }
networks.depot = { rtt = "60ms", speed = "5Mbit", flow_packets = 40 }
phones.drivers = { count = 10, networks = ["depot"], update = { size = "1KB", every = "3s" } }
"""
PHOTO_ON_AN_OLDER_SESSION = """
duration = "200s"
settle = "20s"
fleet = { balancers = 2, backends = 1 }
networks.depot = { rtt = "30ms", speed = "2Mbit" }
phones.drivers = { count = 10, networks = ["depot"], ramp = "1s", ping = { size = "3KB", every = "1800ms" } }
events = [
    { at = "2s", do = "add", target = "backend" },
    { at = "3s", do = "burst", group = "drivers", kind = "photo", size = "3MB" },
    { at = "4s", do = "stop", target = "backend", grace = "400s" },
    { at = "10s", do = "network", network = "depot", set.udp_speed = "128kbit" },
]
"""


def play(name: str, control: bool, *changes: tuple[str, str]) -> dict[str, Any]:
    """Plays a file of `scenarios/tcp`, which the control changes."""
    scenario = (SCENARIOS / f"tcp/{name}.toml").read_text()
    return simulate(changed(scenario, *changes * control))


def expect_pings(scenario: str, seconds: float) -> None:
    wait = simulate(scenario)["ping_ms"]["all"]["max"] / 1000
    expect(wait <= seconds, f"a ping waits {wait:.1f} s for a bridge")


def expect_no_dials(report: dict[str, Any]) -> None:
    share = report["tcp_share"]
    expect(share <= 0.01, f"{share:.0%} of the phones dial a bridge although UDP works")


@case()
def slow_bridge_waits_for_a_later_attempt(control: bool) -> None:
    """UDP is blocked under sessions whose bridge takes 1 s to open. In the control it takes 0.4 s."""
    expect_pings(
        changed(BLOCKED_LATER, ('"30ms"', '"200ms"' if control else '"500ms"')), 10
    )


@case()
def far_bridge_outlasts_each_attempt(control: bool) -> None:
    """UDP is blocked under sessions at a round trip of 1 s. In the control it is 200 ms."""
    expect_pings(
        changed(BLOCKED_LATER, ('"30ms"', '"200ms"' if control else '"1s"')), 15
    )


@case()
def new_firewall_costs_five_seconds(control: bool) -> None:
    """UDP is blocked under open sessions. In the control it was blocked from the start."""
    at_once = changed(BLOCKED_LATER, ('"10s"', '"0s"'))
    expect_pings(at_once if control else BLOCKED_LATER, 2.5)


@case()
def false_alarm_delays_the_bridge(control: bool) -> None:
    """UDP is blocked under open sessions, just after the balancers have paused. The control has no pause."""
    expect_pings(BLOCKED_LATER + FALSE_ALARM * (not control), 10)


@case()
def cut_flow_delays_an_update(control: bool) -> None:
    """A firewall cuts each flow of quiet phones after 40 packets. The control has no firewall."""
    no_firewall = changed(QUIET_BEHIND_CUTS, (", flow_packets = 40", ""))
    report = simulate(no_firewall if control else QUIET_BEHIND_CUTS)
    wait = report["update_delay_ms"]["max"] / 1000
    expect(wait <= 5, f"an update waits {wait:.0f} s for a keep-alive")


@case()
def cut_flow_slows_the_first_photo(control: bool) -> None:
    """A firewall cuts flows, at a round trip of 110 ms. In the control it blocks UDP outright."""
    report = play("far-firewalls", control, ("flow_packets = 40", 'udp = "blocked"'))
    took = report["groups"]["cut"]["photo_ms"]["p99"] / 1000
    expect(took <= 2.5, f"the first photo takes {took:.1f} s at p99")


@case()
def policer_on_a_slow_link_goes_unnoticed(control: bool) -> None:
    """UDP gets 64 kbit/s of a link of 250. In the control the link has 5,000."""
    took = play("slow-policed", control, ('"250kbit"', '"5Mbit"'))["photo_ms"]["p50"]
    expect(took <= 12_000, f"a photo stays behind the policer for {took / 1000:.0f} s")


@case()
def newer_sessions_messages_hide_a_policer(control: bool) -> None:
    """In a drain, photos finish on the older sessions while the newer send 3 kB. Then UDP is policed. The control has no drain."""
    no_drain = changed(PHOTO_ON_AN_OLDER_SESSION, ('"4s"', '"199s"'))
    took = simulate(no_drain if control else PHOTO_ON_AN_OLDER_SESSION)["photo_ms"][
        "max"
    ]
    expect(took <= 45_000, f"a photo stays behind the policer for {took / 1000:.0f} s")


@case()
def slow_first_answer_dials_a_bridge(control: bool) -> None:
    """Phones start on a path of 300 ms, or with a sleeping radio. In the control the path takes 100 ms, and no radio sleeps."""
    changes = ('"300ms"', '"100ms"'), (", radio = {}", "")
    expect_no_dials(play("slow-start", control, *changes))


@case()
def dead_balancer_sends_new_phones_to_a_bridge(control: bool) -> None:
    """Phones start while the router still uses a dead balancer. In the control it has dropped it."""
    expect_no_dials(play("half-dead-start", control, ('"10s"', '"100ms"')))


@case()
def full_balancer_sends_new_phones_to_a_bridge(control: bool) -> None:
    """New phones come at four times a balancer's capacity. In the control it has room."""
    expect_no_dials(play("crowd", control, ("packets = 800", "packets = 8000")))
