import time

from faults.kit.nat64 import NAME, PREFIX, WIFI_DNS, World, echo, echoing
from rig import gateway
from rig.case import case, expect, need
from rig.process import HOMING, Process


@case()
def no_standby_bars_the_only_link_with_an_address(control: bool) -> None:
    """Beside a sound IPv4 Wi-Fi, a link has a better IPv6 default route and only its link-local address. The control lacks `--no-standby`."""
    world = World(echoing())
    world.wifi_dns.prefix = PREFIX
    world.use_nameservers(WIFI_DNS)
    world.device.sh("""ip route del default; ip -6 route del default
        ip -6 address flush dev cell scope global
        ip route add default via fe80::1 dev cell metric 100""")
    world.device.join("wifi", 600)
    home = world.fleet.home
    process = Process(
        "connect",
        *world.device.enter,
        *(HOMING, "connect", f"{NAME}:443", "--listen", gateway.LOCAL),
        *("--ca", home / "ca.pem"),
        *("--cert", home / "client.pem", "--key", home / "client.key"),
        *["--no-standby"] * (not control),
    )
    need(process.line(30), "it did not start")
    connection = world.device.dial(gateway.LOCAL)
    # Nothing is barred until the name has been looked up.
    time.sleep(3)
    expect(echo(connection, 30), "no echo comes, though Wi-Fi is sound")
