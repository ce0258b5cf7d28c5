"""A quiet phone's NAT forgets it, and nothing tells its backend. These run on the virtual clock."""

from typing import Any

from faults.cases.simulated import changed, simulate
from rig.case import case, expect

QUIET = """
duration = "40s"
fleet = { balancers = 2, backends = 2 }
networks.cell = { rtt = "60ms", nat_timeout = "4s" }
phones.road = { count = 20, networks = ["cell"], ramp = "1s" }
"""


def play(control: bool, event: str) -> dict[str, Any]:
    """In the control the NAT outlasts a keep-alive."""
    scenario = changed(QUIET, ('"4s"', '"30s"')) if control else QUIET
    return simulate(f'{scenario}events = [{{ at = "10s", {event} }}]')


@case()
def short_drain_resets_a_rebound_session(control: bool) -> None:
    """A backend drains for 5 s."""
    resets = play(control, 'do = "stop", target = "backend"')["close_ms"]["count"]
    expect(not resets, f"a planned stop ends {resets} sessions by a reset")


@case()
def update_waits_for_a_rebound_phone(control: bool) -> None:
    """Each phone is sent an update."""
    report = play(
        control, 'do = "burst", group = "road", kind = "update", size = "1KB"'
    )
    wait = report["update_delay_ms"]["max"] / 1000
    expect(wait <= 2, f"an update waits {wait:.0f} s for a keep-alive")
