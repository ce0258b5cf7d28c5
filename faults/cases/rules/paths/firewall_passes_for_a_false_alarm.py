import time

from faults.kit.proxied_bridges import PUBLIC_IP, Laptop, Site
from rig import depot
from rig.case import case, expect, need, until
from rig.fleet import wait_ready


@case()
def firewall_passes_for_a_false_alarm(control: bool) -> None:
    """A firewall blocks outbound UDP until a laptop has taken a bridge, and again whenever it is back on UDP.
    Most blocks show the bug in the next one, so there are up to twelve. The control blocks both ways, thrice."""
    site = Site(1)
    site.mend()
    wait_ready(site.fleet.balancer(listen=f"{PUBLIC_IP}:443").start())
    laptop = Laptop(site)
    need(laptop.echo(), "there is no echo")

    for _ in range(3 if control else 12):
        back = until(lambda: laptop.echo() and site.counts() == [0], 40, 0.1)
        need(back, "the laptop is not on UDP")
        time.sleep(1)
        mend = depot.both_ways("wifi", "") if control else depot.block_udp("wifi")
        laptop.longest = 0
        need(laptop.echo(), laptop.error)
        mend()
        expect(laptop.longest < 15, f"a block of UDP cost {laptop.longest:.0f} s")
