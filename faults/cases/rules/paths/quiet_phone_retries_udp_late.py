import socket
import threading
import time
from itertools import pairwise

from faults.kit import peers
from faults.kit.peers import CELL
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.network import drop

IPV4 = 0x800


def watch(tries: list[float]) -> None:
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(IPV4))
    while packet := tap.recv(100):
        if packet[9] == socket.IPPROTO_UDP and socket.inet_ntoa(packet[12:16]) == CELL:
            tries.append(time.monotonic())


@case()
def quiet_phone_retries_udp_late(control: bool) -> None:
    """A session on TCP is quiet for 65 s. In the control it has an echo twice a second."""
    fleet = Fleet().start(1, 1, shared=PUBLIC)
    wait_ready(fleet.bridge().start())
    drop(f"meta l4proto udp ip saddr {CELL}")
    app = peers.client(fleet, "127.0.2.1:443")
    need(
        app.do("session", "open_bi", "write one", "read", "by_tcp") == "true",
        "it is not on TCP",
    )
    tries = [time.monotonic()]
    threading.Thread(target=watch, args=[tries], daemon=True).start()
    while time.monotonic() < tries[0] + 65:
        time.sleep(0.5)
        if control:
            app.do("write more", "read")
    gap = max(late - early for early, late in pairwise([*tries, time.monotonic()]))
    expect(gap < 18, f"the phone left {gap:.1f} s between tries of UDP")
