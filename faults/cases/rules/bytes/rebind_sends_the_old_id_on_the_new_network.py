import re
import socket
import threading
import time
from collections import defaultdict

from faults.kit.peers import Peer
from rig.case import case, expect, need, say, until
from rig.fleet import Fleet
from rig.network import Device, drop
from rig.process import HOMING, Probe, run, sh

PUBLIC_IP, CELL, WIFI = "192.0.2.1", "10.1.0.2", "10.2.0.2"
IPV4 = 0x800


def watch(sources: dict[bytes, set[str]]) -> None:
    """Notes where each ID's short-header packets come from."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(IPV4))
    while packet := tap.recv(100):
        is_for_fleet = (
            packet[9] == socket.IPPROTO_UDP
            and socket.inet_ntoa(packet[16:20]) == PUBLIC_IP
        )
        if is_for_fleet and not packet[28] & 0x80:
            sources[packet[29:45]].add(socket.inet_ntoa(packet[12:16]))


def quiet_session_on_cellular() -> tuple[Device, Fleet, Peer, dict[bytes, set[str]]]:
    run("ip", "address", "add", PUBLIC_IP, "dev", "lo")
    device, fleet = (
        Device("cell", "wifi"),
        Fleet().start(1, 1, shared=f"{PUBLIC_IP}:443"),
    )
    sources: dict[bytes, set[str]] = defaultdict(set)
    threading.Thread(target=watch, args=[sources], daemon=True).start()
    app = Peer("client", f"{PUBLIC_IP}:443", fleet.ca, enter=device.enter)
    app.do("rebind", "session", "open_bi", "write one", "read")
    time.sleep(2)
    return device, fleet, app, sources


@case()
def rebind_sends_the_old_id_on_the_new_network(control: bool) -> None:
    """Wi-Fi takes the default route while the session is quiet. The app calls `rebind`, as the manual says,
    and then writes. In the control it writes only once the move is over."""
    device, fleet, app, sources = quiet_session_on_cellular()
    device.join("wifi")
    need(
        all(it == {CELL} for it in sources.values()),
        "the phone spoke before it was told of Wi-Fi",
    )
    # The pause stands for a round trip of 50 ms.
    fleet.balancers[0].pause()
    app.do("rebind")
    if not control:
        app.do("write two")
    time.sleep(0.05)
    fleet.balancers[0].resume()
    time.sleep(1)
    if control:
        app.do("write two")
    need(app.do("read") == "two", "the session did not survive the move")

    say({id.hex(): seen for id, seen in sources.items()})
    need(any(WIFI in it for it in sources.values()), "the phone did not move")
    shared = [id.hex() for id, seen in sources.items() if len(seen) > 1]
    expect(not shared, f"the client sent {shared} both on cellular and on Wi-Fi")


def expect_no_link(app: Peer, sources: dict[bytes, set[str]], wifi: str) -> None:
    """The balancer is paused, so that no move ends before the app has written."""
    app.do("write two")
    has_moved = until(lambda: any(wifi in it for it in [*sources.values()]), 30)
    need(has_moved, "the phone did not move")
    is_linked = until(lambda: any(len(it) > 1 for it in [*sources.values()]), 3)
    expect(not is_linked, "one ID links the two networks")


def datagrams_by_link() -> dict[str, int]:
    counts = re.findall(r'"to-(\w+)".* packets (\d+)', sh("nft list ruleset"))
    return {link: int(count) for link, count in counts}


@case()
def bound_path_ignores_an_unreported_route(control: bool) -> None:
    """A path is bound to cellular. Wi-Fi takes the default route, and the app never says so. In the control it does not take it."""
    run("ip", "address", "add", PUBLIC_IP, "dev", "lo")
    device, public = Device("cell", "wifi"), f"{PUBLIC_IP}:443"
    fleet = Fleet().start(1, 1, public, HOMING)
    for link in device.links:
        drop(f"iifname to-{link} udp dport 443 counter", "accept")
    app = Probe("bare-courier", public, fleet.ca, fleet.token(), enter=device.enter)
    app.do("switch_to cell", "upload 1")
    time.sleep(1)
    before = datagrams_by_link()
    if not control:
        device.join("wifi")
    expect(app.does("upload 2", 20), "the photo gets no receipt")
    after = datagrams_by_link()
    expect(after["wifi"] == before["wifi"], "the session's ID goes out by Wi-Fi")
    need(after["cell"] > before["cell"], "nothing was counted")


@case()
def same_address_links_two_networks(control: bool) -> None:
    """The app reports a move to a Wi-Fi that gives the phone the address that it had. In the control it gives another."""
    device, fleet, app, sources = quiet_session_on_cellular()
    fleet.balancers[0].pause()
    own, public = "10.2.0.3" if control else CELL, "10.2.0.9"
    device.sh(f"""ip link set cell down; ip address flush dev cell; ip address add {own} dev wifi
        ip route replace default via 10.2.0.1 src {own}
        nft 'table ip nat {{ chain out {{ type nat hook postrouting priority 100; oifname wifi snat to {public}; }}; }}'
        ip address add {public} dev wifi""")
    app.do("rebind")
    expect_no_link(app, sources, public)


@case()
def same_address_on_two_living_links_links_them(control: bool) -> None:
    """The same, but both links have that address before the path is made, and stay up. In the control Wi-Fi has another."""
    device, fleet, app, sources = quiet_session_on_cellular()
    own, public = "10.2.0.3" if control else CELL, "10.2.0.9"
    device.sh(f"""ip address add {own} dev wifi; ip address add {public} dev wifi
        nft 'table ip nat {{ chain out {{ type filter hook postrouting priority 100; oifname wifi ip saddr set {public}; }}; }}'""")
    app.do("rebind", "write again", "read")
    time.sleep(1)
    fleet.balancers[0].pause()
    device.sh(f"ip route add default via 10.2.0.1 src {own}")
    app.do("rebind")
    expect_no_link(app, sources, public)
