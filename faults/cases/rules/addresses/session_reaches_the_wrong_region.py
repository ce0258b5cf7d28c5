"""The ways in which a session of the east, which stays well, is taken to the west's address. It must go on there."""

import re
import time
from collections.abc import Sequence

from faults.kit import nat64
from faults.kit.long_link import LongLink
from faults.kit.peers import CELL, WIFI, Peer
from faults.kit.region_names import APART, EAST, NAME, WEST, Region, with_bridges
from rig.case import case, expect, need, until
from rig.depot import Squid
from rig.fleet import addresses, setting, wait_ready
from rig.network import cut_tcp, drop
from rig.process import HOMING, sh

PACKETS = "homing_bridge_packets_total"


def begin(east: Region, listed: str, *bridges: str, enter: Sequence[str] = ()) -> Peer:
    """A session with the east by UDP, which is the only way until it has begun."""
    mend = drop(f"ip daddr {WEST} drop; tcp dport {{ 443, 3128 }}")
    app = Peer("client", NAME, east.ca, *bridges, enter=enter)
    app.do(f"network {WIFI} 5 {listed}", f"use {WIFI}")
    app.do("session", "open_bi", "write one", "read")
    mend()
    return app


def move_to_a_network_without_udp(app: Peer, *listed: str) -> None:
    drop(f"ip saddr {CELL} meta l4proto udp")
    app.do(f"network {CELL} 5 {' '.join(listed)}", f"use {CELL}", f"path_lost {WIFI}")
    app.do("write two")


def await_a_session(west: Region, control: bool) -> None:
    """Waits for the phone to reach the west, which takes 3 s. The longer wait is for a slow machine."""
    [bridge], [backend] = west.bridges, west.backends

    def is_reached() -> float:
        return bridge.metric(PACKETS) + backend.metric("homing_sessions_started")

    need(until(is_reached, 3 if control else 30) or control, "the west is not reached")


def expect_an_echo(app: Peer) -> None:
    echo = app.ask("within 90000 read")
    need(echo != "failed to end in time", "the session neither answers nor ends")
    expect(echo == "ok two", f"a living session ended: {echo}")


@case()
def proxy_takes_a_session_to_the_other_region(control: bool) -> None:
    """A phone moves to a network with no UDP, whose proxy is given the west's address. In the control it is given the east's."""
    east, _ = with_bridges()
    proxy = Squid("127.0.0.1", f"{EAST if control else WEST} fleet.test", False)
    names = "env", "no_proxy=", "NO_PROXY=", f"https_proxy={proxy.url}"
    app = begin(east, EAST, enter=names)
    drop(f"ip saddr {CELL} tcp dport 443")
    move_to_a_network_without_udp(app, EAST)
    expect_an_echo(app)


@case()
def bridges_name_takes_a_session_to_the_other_region(control: bool) -> None:
    """A phone moves to a network with no UDP, where the bridges' name lists the west first. In the control it lists only the east."""
    east, _ = with_bridges()
    app = begin(east, EAST, "bridges.test:443")
    move_to_a_network_without_udp(app, EAST if control else WEST, EAST)
    expect_an_echo(app)


@case()
def pause_takes_a_session_to_the_other_regions_bridge(control: bool) -> None:
    """UDP is blocked, and the name lists both regions. The backend pauses, and a NAT then forgets the phone's connections to the east.

    In the control the name lists only the east.
    """
    east, west = with_bridges()
    drop(f"ip saddr {WIFI} meta l4proto udp")
    mend = drop(f"ip daddr {WEST}")
    app = Peer("client", NAME, east.ca)
    app.do(f"network {WIFI} 5 {EAST} {EAST if control else WEST}", f"use {WIFI}")
    app.do("session", "open_bi", "write one", "read")
    time.sleep(6)
    mend()
    east.backends[0].pause()
    app.do("write two")
    await_a_session(west, control)
    ports = re.findall(rf"{WIFI}:(\d+)", sh(f"ss -tn src {WIFI} dst {EAST}"))
    cut_tcp(map(int, ports))
    east.backends[0].resume()
    expect_an_echo(app)


@case()
def failed_tls_takes_a_session_to_the_other_regions_bridge(control: bool) -> None:
    """A phone moves to a network with no UDP, which resets TLS to the east for a while. In the control the name lists only the east."""
    east, west = with_bridges()
    app = begin(east, EAST)
    mend = drop(f"ip daddr {EAST} tcp dport 443 tcp flags psh", "reject with tcp reset")
    move_to_a_network_without_udp(app, EAST, EAST if control else WEST)
    await_a_session(west, control)
    mend()
    expect_an_echo(app)


@case()
def lost_syn_takes_a_session_to_the_other_regions_bridge(control: bool) -> None:
    """UDP is blocked under a session, and each connection to the east loses its first SYN. In the control none does."""
    east, _ = with_bridges()
    app = begin(east, f"{EAST} {WEST}")
    time.sleep(3)
    if not control:
        each_port = "meter first { tcp sport limit rate 1/hour burst 1 packets }"
        drop(f"ip daddr {EAST} tcp dport 443 tcp flags syn {each_port}")
    drop(f"ip saddr {WIFI} meta l4proto udp")
    app.do("write two")
    expect_an_echo(app)


@case()
def late_home_takes_a_session_to_the_other_regions_bridge(control: bool) -> None:
    """UDP is blocked under a session, and SYNs to the east are lost for a few seconds. In the control the name lists only the east."""
    east, west = with_bridges()
    app = begin(east, EAST if control else f"{EAST} {WEST}")
    mend = drop(f"ip daddr {EAST} tcp dport 443 tcp flags syn")
    drop(f"ip saddr {WIFI} meta l4proto udp")
    app.do("write two")
    await_a_session(west, control)
    mend()
    expect_an_echo(app)


@case()
def nat64_takes_a_session_to_the_other_region(control: bool) -> None:
    """The regions have only IPv4, and a phone moves to a NAT64 network that names the west. In the control it names the east."""
    forward = nat64.echoing()
    world, far = nat64.World(forward, "node.region=east"), "192.0.2.2"
    fleet, east = world.fleet, addresses(world.fleet.nodes)
    sh(f"ip address add {far} dev lo")
    own = setting(forward, "node.region=west")
    west = (
        fleet.balancer(*own, listen=f"{far}:443"),
        fleet.backend(*own, program=HOMING),
    )
    LongLink(east, addresses(west), APART)
    wait_ready(*[it.start() for it in west])
    if not control:
        world.cell_dns.records[nat64.NAME] = far
    world.use_nameservers(nat64.WIFI_DNS)
    connection = world.connect(nat64.NAME)
    need(nat64.echo(connection, 30), "there is no session")
    world.use_nameservers(nat64.CELL_DNS)
    world.device.sh("ip -4 address flush dev wifi; ip link set wifi down")
    came = nat64.echo(connection, 90)
    is_settled = came or until(lambda: "has ended" in world.process.log(), 10)
    need(is_settled, "the session neither answers nor ends")
    expect(came, "a living session ended")
