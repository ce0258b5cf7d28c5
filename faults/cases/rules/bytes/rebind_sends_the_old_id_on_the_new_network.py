import socket
import threading
import time
from collections import defaultdict

from faults.kit.peers import Peer
from rig.case import case, expect, need, say
from rig.fleet import Fleet
from rig.network import Device
from rig.process import run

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


@case()
def rebind_sends_the_old_id_on_the_new_network(control: bool) -> None:
    """Wi-Fi takes the default route while the session is quiet. The app calls `rebind`, as the manual says,
    and then writes. In the control it writes only once the move is over."""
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
