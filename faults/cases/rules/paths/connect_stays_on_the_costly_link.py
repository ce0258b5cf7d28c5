import socket
import threading
import time

from faults.kit.nat64 import CELL_DNS, NAME, PREFIX, World, echo, echoing
from rig import gateway
from rig.case import case, expect, need, until
from rig.network import drop
from rig.process import HOMING, Process, sh


def packets_from(link: str) -> int:
    return int(sh(f"awk '/to-{link}:/ {{ print $3 }}' /proc/net/dev"))


def connect(world: World) -> socket.socket:
    home = world.fleet.home
    process = Process(
        "connect",
        *world.device.enter,
        *(HOMING, "connect", f"{NAME}:443", "--no-standby", "--listen", gateway.LOCAL),
        *("--ca", home / "ca.pem"),
        *("--cert", home / "client.pem", "--key", home / "client.key"),
    )
    need(process.line(30), "it did not start")
    return world.device.dial(gateway.LOCAL)


def by_cell(connection: socket.socket) -> int:
    before = packets_from("cell")
    need(all(echo(connection, 10) for _ in range(20)), "the connection broke")
    return packets_from("cell") - before


@case()
def connect_stays_on_the_costly_link(control: bool) -> None:
    """With `--no-standby`, Wi-Fi is silent for 1 s beside an IPv6-only cellular link. In the control that link is IPv4."""
    world = World(echoing())
    if control:
        world.device.sh(
            "ip -6 route flush dev cell; ip -6 address flush dev cell; ip address add 10.2.0.2/24 dev cell"
        )
        world.device.join("cell", 700)
    connection = connect(world)
    time.sleep(2)
    need(by_cell(connection) < 10, "it does not begin on Wi-Fi")
    threading.Timer(1, drop('iifname "to-wifi"')).start()
    need(echo(connection, 10), "the connection broke")
    time.sleep(30)
    count = by_cell(connection)
    expect(
        count < 10,
        f"30 s after Wi-Fi is back, 20 echoes send {count} packets by cellular, in spite of --no-standby",
    )
    if not control:
        drop('iifname "to-wifi"')
        expect(echo(connection, 10), "with Wi-Fi dead, cellular is not used again")


@case()
def connect_keeps_to_a_link_that_is_first_no_more(control: bool) -> None:
    """The session begins on Wi-Fi while that has the worse metric, as NetworkManager gives an
    unchecked link. Then it gets the better one, which the control has all along."""
    world = World(echoing())
    world.wifi_dns.prefix = PREFIX
    world.device.sh(f"""ip route del default; ip -6 route del default
        ip route add default via {CELL_DNS} metric 700""")
    world.device.join("wifi", 600 if control else 20600)
    mend = drop('iifname "to-cell"', hook="prerouting")
    connection = connect(world)
    need(echo(connection, 30), "there is no session")
    time.sleep(5)
    mend()
    if not control:
        until(lambda: by_cell(connection) >= 10, 10, 1)
        world.device.join("wifi", 600)
        world.device.sh("ip route del default metric 20600")
    expect(
        until(lambda: by_cell(connection) < 10, 40, 1),
        "the session keeps to cellular, though Wi-Fi has the better metric",
    )
    drop('iifname "to-wifi"')
    expect(echo(connection, 10), "with Wi-Fi dead, cellular is not used")
