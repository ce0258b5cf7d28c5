import threading
import time

from faults.kit.nat64 import NAME, WIFI_DNS, Nameserver, World, echo, echoing
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import wait_ready
from rig.network import drop


@case()
def portals_answer_replaces_a_working_address(control: bool) -> None:
    """A captive Wi-Fi takes the default route and the resolver, which answers with the portal. In the control it answers truly."""
    world = World(echoing())
    laptop, [backend] = world.device, world.fleet.backends
    laptop.leave("wifi")
    laptop.sh("ip -6 address flush dev cell; ip address add 10.2.0.2/24 dev cell")
    laptop.join("cell", 700)
    world.use_nameservers(Nameserver("10.2.0.1").ip)
    connection = world.connect(NAME)
    need(echo(connection, 10), "there is no session")
    time.sleep(3)

    drop('iifname "to-wifi" udp dport 53 accept; iifname "to-wifi"')
    drop(f'iifname "to-cell" ip daddr {WIFI_DNS}')
    if not control:
        world.wifi_dns.records[NAME] = WIFI_DNS
    world.use_nameservers(WIFI_DNS)
    laptop.join("wifi")
    time.sleep(2)
    threading.Timer(2, drop('iifname "to-cell"')).start()
    need(echo(connection, 20), "the session does not outlive a gap of 2 s")

    backend.kill()
    echo(connection, 10)
    echo(laptop.dial(gateway.LOCAL), 3)
    wait_ready(backend.start())
    works = any(echo(laptop.dial(gateway.LOCAL), 12) for _ in range(3))
    expect(
        works,
        "cellular carried the last session and is sound, but no new one opens in 30 s",
    )
