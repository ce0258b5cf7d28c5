import signal
import time

from faults.kit.proxied_bridges import Laptop, Site
from rig.case import case, expect, need, say


@case()
def two_draining_bridges_shut_phones_out(control: bool) -> None:
    """Two bridges of four drain behind the manual's HAProxy, each with a suspended phone. In the control one drains."""
    site = Site(4)
    for _ in range(4):
        laptop = Laptop(site)
        need(laptop.echo(), "there is no session")
        laptop.process.pause()
    for _ in range(8):
        need(Laptop(site).echo(), "there is no session")
    need(site.counts() == [3] * 4, f"the bridges have {site.counts()}")
    for bridge in site.bridges[: 1 if control else 2]:
        bridge.signal(signal.SIGTERM)
    # The draining bridges now refuse connections, and each arrival makes the others the fuller ones.
    time.sleep(11)
    for _ in range(8):
        say(site.counts())
        laptop = Laptop(site)
        is_served = laptop.echo()
        need(
            all(it.is_ready() for it in site.bridges[2:]),
            "the other bridges are not ready",
        )
        expect(
            is_served,
            f"a new phone gets no session in {laptop.longest:.0f} s, though two bridges are ready; they have {site.counts()}",
        )
        time.sleep(1)
