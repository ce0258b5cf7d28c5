"""A phone connects and delivers a photo however long or narrow its path is. These run on the virtual clock."""

from faults.cases.simulated import expect_promises, simulate
from rig.case import case, expect

SCENARIO = """
duration = "260s"
settle = "600s"
fleet = {{ balancers = 2, backends = 2 }}
networks.far = {{ {network} }}
phones.drivers = {{ count = 3, networks = ["far"], first_update = "1KB", ping = {{ size = "50B", every = "30s" }} }}
events = [{{ at = "250s", do = "burst", group = "drivers", kind = "photo", size = "20KB" }}]
"""


def expect_service(network: str, seconds: int) -> None:
    report = simulate(SCENARIO.format(network=network))
    wait = report["groups"]["drivers"]["first_update_ms"]["max"] / 1000
    expect(wait <= seconds, f"with {network}, a first update takes {wait:.0f} s")
    expect(not report["photos"]["unfinished"], f"with {network}, a photo never ends")
    expect_promises(report)


@case()
def dial_gives_up_on_a_very_long_path(control: bool) -> None:
    """The round trip is longer than any of a dial's usual waits. In the control it is 2 s."""
    for rtt in 8, 20:
        expect_service(f'rtt = "{2 if control else rtt}s", queue = "8s"', 6 * rtt)


@case()
def dial_floods_a_very_narrow_link(control: bool) -> None:
    """A dial's own handshakes fill the link's queue. In the control the link has 1 Mbit/s."""
    for kbit, seconds in (9.6, 45), (2.4, 200):
        speed = f"{1000 if control else kbit}kbit"
        expect_service(f'rtt = "600ms", speed = "{speed}", queue = "10s"', seconds)
