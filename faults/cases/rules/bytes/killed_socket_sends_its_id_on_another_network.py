import socket
import threading
import time
from collections import defaultdict

from rig.case import case, expect, need, say
from rig.fleet import Fleet
from rig.network import Device
from rig.process import HOMING, Probe, run

PUBLIC_IP, WIFI, CELL = "192.0.2.1", "10.1.0.2", "10.2.0.2"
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
def killed_socket_sends_its_id_on_another_network(control: bool) -> None:
    """An app's only path is bound to cellular, while Wi-Fi has the default route. The system kills its quiet
    socket, and it then sends a photo, three times over. In the control no socket is killed."""
    run("ip", "address", "add", PUBLIC_IP, "dev", "lo")
    device = Device("wifi", "cell")
    fleet = Fleet().start(1, 1, f"{PUBLIC_IP}:443", HOMING)
    sources: dict[bytes, set[str]] = defaultdict(set)
    threading.Thread(target=watch, args=[sources], daemon=True).start()
    app = Probe("app", f"{PUBLIC_IP}:443", fleet.ca, fleet.token(), enter=device.enter)
    app.do("interface cell 1", "open", "ping")
    for n in range(3):
        time.sleep(3)
        if not control:
            killed = device.sh("ss -HKua")
            need("%cell" in killed, f"no socket was killed: {killed}")
        app.do(f"enqueue parcel-{n}", "receipt")

    time.sleep(0.5)
    say({id.hex(): seen for id, seen in sources.items()})
    need(any(CELL in it for it in sources.values()), "the tap saw nothing")
    shared = [id.hex() for id, seen in sources.items() if len(seen) > 1]
    expect(not shared, f"the client sent {shared} both on cellular and on Wi-Fi")
