"""A quiet phone's NAT forgets it, and nothing tells its backend, since it sends no watches. These run on the virtual clock."""

from typing import Any

from faults.cases.simulated import changed, expect_promises, simulate
from rig.case import case, expect, need

QUIET = """
duration = "40s"
fleet = { balancers = 2, backends = 2 }
networks.cell = { rtt = "60ms", nat_timeout = "4s" }
phones.road = { count = 20, networks = ["cell"], ramp = "1s", watch = "never" }
"""


def play(control: bool, event: str, at: str = "10s") -> dict[str, Any]:
    """In the control the NAT outlasts a keep-alive."""
    scenario = changed(QUIET, ('"4s"', '"30s"')) if control else QUIET
    return simulate(f'{scenario}events = [{{ at = "{at}", {event} }}]')


@case()
def short_drain_resets_a_rebound_phone_at_its_next_packet(control: bool) -> None:
    """A backend drains for 5 s. Each phone that it cannot reach must be told within a round trip + 1 s, and dial again."""
    report = play(control, 'do = "stop", target = "backend"')
    expect_promises(report)
    resets, redials = report["close_ms"], report["reconnect_ms"]
    need(control or resets["count"], "the drain reached every phone")
    expect(not control or not resets["count"], "a phone in reach gets a reset")
    expect(resets["max"] <= 1060, f"a reset takes {resets['max']:.0f} ms")
    expect(redials["count"] >= resets["count"], "a phone is left with no session")


@case()
def default_drain_outlasts_a_rebound_phones_silence(control: bool) -> None:
    """A backend drains for 30 s."""
    report = play(control, 'do = "stop", target = "backend", grace = "30s"')
    expect_promises(report)
    need(report["sessions"]["started"] > 20, "no phone changed backend")
    resets = report["close_ms"]["count"]
    expect(not resets, f"a planned stop ends {resets} sessions by a reset")


@case()
def update_reaches_a_rebound_phone_at_its_keep_alive(control: bool) -> None:
    """Each phone is sent an update just after its NAT forgot it."""
    burst = 'do = "burst", group = "road", kind = "update", size = "1KB"'
    delays = play(control, burst, at="6s")["update_delay_ms"]
    expect(delays["count"] == 20, f"only {delays['count']} of 20 updates arrive")
    wait = delays["max"] / 1000
    need(control or wait > 2, "no phone was out of reach")
    # The keep-alive is due within 20 s of the phone's last packet, which was over 4 s before the update.
    expect(wait <= (2 if control else 16), f"an update waits {wait:.1f} s")
