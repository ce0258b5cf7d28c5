import time

from faults.kit.nat64 import PUBLIC_IP, World
from rig.case import case, expect
from rig.network import drop


@case()
def move_to_nat64_waits_on_ipv4(control: bool) -> None:
    """Two apps move to an IPv6-only interface, the second with UDP blocked there. In the control it has IPv4 too."""
    world = World()
    if control:
        world.device.sh("ip address add 10.2.0.2/24 dev cell")
        world.device.join("cell", 2)
    else:
        drop('iifname "to-cell" meta nfproto ipv4')

    def move() -> float:
        app = world.app(PUBLIC_IP)
        app.do("ping", "switch_to wifi", "ping")
        time.sleep(1)
        mend = drop('iifname "to-wifi"')
        app.do("switch_to cell")
        [took] = app.do("ping")
        app.kill()
        mend()
        return took

    by_udp = min(move() for _ in range(3))
    drop('iifname "to-cell" udp dport 443', hook="prerouting")
    by_tcp = move()
    expect(
        by_udp < 0.22 and by_tcp < 3,
        f"the best of three moves took {by_udp} s by UDP (P8: 0.2), and one took {by_tcp} s to a bridge (about 1)",
    )
