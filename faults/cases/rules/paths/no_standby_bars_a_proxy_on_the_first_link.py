import time

from faults.kit.nat64 import NAME, PREFIX, PUBLIC_IP, World, echo, echoing
from rig import depot, gateway
from rig.case import case, expect, need
from rig.network import drop
from rig.process import HOMING, Process, sh


@case()
def no_standby_bars_a_proxy_on_the_first_link(control: bool) -> None:
    """Wi-Fi's only way out is a proxy with a local IPv6 address, beside an IPv6-only cellular link. The control lacks `--no-standby`."""
    world = World(echoing())
    world.wifi_dns.prefix = PREFIX
    sh("ip address add fd00:1::1/64 dev to-wifi nodad")
    world.device.sh("ip address add fd00:1::2/64 dev wifi nodad")
    proxy = depot.Squid("[fd00:1::1]", f"{PUBLIC_IP} {NAME}", False)
    drop('iifname { "to-wifi", "to-cell" } th dport 443', hook="prerouting")
    home = world.fleet.home
    process = Process(
        "connect",
        *world.device.enter,
        *("env", "no_proxy=", "NO_PROXY=", f"https_proxy={proxy.url}"),
        *(HOMING, "connect", f"{NAME}:443", "--listen", gateway.LOCAL),
        *("--ca", home / "ca.pem"),
        *("--cert", home / "client.pem", "--key", home / "client.key"),
        *["--no-standby"] * (not control),
    )
    need(process.line(30), "it did not start")
    connection = world.device.dial(gateway.LOCAL)
    # Nothing is barred until the name has been looked up.
    time.sleep(3)
    expect(
        echo(connection, 30),
        f"there is no session through Wi-Fi's proxy: {process.log().splitlines()[-1]}",
    )
