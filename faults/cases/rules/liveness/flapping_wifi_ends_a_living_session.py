import re
import time
from concurrent.futures import ThreadPoolExecutor

from faults.kit.proxied_bridges import Laptop, Site
from rig.case import case, expect, need
from rig.network import drop

LAPTOPS, FLAPS = 30, 15


@case(tries=4)
def flapping_wifi_ends_a_living_session(control: bool) -> None:
    """In half a minute without coverage, a Wi-Fi that blocks UDP is left and joined 15 times. In the control it stays up."""
    site = Site(1)
    laptops = [Laptop(site) for _ in range(LAPTOPS)]
    need(all(it.echo() for it in laptops), "there is no session")
    time.sleep(4)
    mend = drop('iifname "to-wifi"')
    with ThreadPoolExecutor(LAPTOPS) as pool:
        echoes = pool.map(Laptop.echo, laptops)
        for _ in range(FLAPS):
            time.sleep(1.5)
            if not control:
                site.device.leave("wifi")
            time.sleep(0.3)
            if not control:
                site.device.join("wifi", 1)
        time.sleep(1.9)
        mend()
        broken = [it for it, came in zip(laptops, echoes) if not came]
    logs = "".join(it.process.log() for it in broken)
    reasons = sorted(set(re.findall("the session has ended: (.*)", logs)))
    expect(
        not broken,
        f"{len(broken)} of {LAPTOPS} living sessions ended, after {FLAPS - 1} dead paths: {reasons}",
    )
