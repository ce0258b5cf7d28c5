import threading
import time

from faults.kit.nat64 import NAME, World, echo, echoing
from rig import gateway
from rig.case import case, expect, need
from rig.network import drop
from rig.process import HOMING, Process, sh


def packets_from(link: str) -> int:
    return int(sh(f"awk '/to-{link}:/ {{ print $3 }}' /proc/net/dev"))


@case()
def connect_stays_on_the_costly_link(control: bool) -> None:
    """With `--no-standby`, Wi-Fi is silent for 1 s beside an IPv6-only cellular link. In the control that link is IPv4."""
    world = World(echoing())
    if control:
        world.device.sh(
            "ip -6 route flush dev cell; ip -6 address flush dev cell; ip address add 10.2.0.2/24 dev cell"
        )
        world.device.join("cell", 700)
    home = world.fleet.home
    files = (
        "--ca",
        home / "ca.pem",
        "--cert",
        home / "client.pem",
        "--key",
        home / "client.key",
    )
    words = "connect", f"{NAME}:443", "--no-standby", "--listen", gateway.LOCAL, *files
    need(
        Process("connect", *world.device.enter, HOMING, *words).line(30),
        "it did not start",
    )
    connection = world.device.dial(gateway.LOCAL)

    def by_cell() -> int:
        before = packets_from("cell")
        need(all(echo(connection, 10) for _ in range(20)), "the connection broke")
        return packets_from("cell") - before

    time.sleep(2)
    need(by_cell() < 10, "it does not begin on Wi-Fi")
    threading.Timer(1, drop('iifname "to-wifi"')).start()
    need(echo(connection, 10), "the connection broke")
    time.sleep(30)
    count = by_cell()
    expect(
        count < 10,
        f"30 s after Wi-Fi is back, 20 echoes send {count} packets by cellular, in spite of --no-standby",
    )
    if not control:
        drop('iifname "to-wifi"')
        expect(echo(connection, 10), "with Wi-Fi dead, cellular is not used again")
