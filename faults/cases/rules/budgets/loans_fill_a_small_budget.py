"""A gateway's loans are made while memory is free, and are filled only later, when the service stalls."""

import socket
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from faults.kit.delay import Delay
from faults.kit.pools import A, PlainFleet
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import setting, wait_ready

CLIENTS, MIB = 24, 1 << 20


@case()
def loans_fill_a_small_budget(control: bool) -> None:
    """Far clients each send a MiB that is read, and then 3 more that are not. In the control they are near."""
    resume, has_read = threading.Event(), threading.Semaphore(0)

    class Stalling(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            self.request.recv(MIB, socket.MSG_WAITALL)
            has_read.release()
            resume.wait()

    def send_more(link: socket.socket) -> None:
        with suppress(OSError):
            link.sendall(bytes(3 * MIB))

    fleet = PlainFleet("tcp", gateway.serve(Stalling), balancers=1)
    backend = fleet.node("backend", "10.9.2.1:5000", *setting("backend.memory_mib=32"))
    wait_ready(fleet.balancer(1), backend)
    Delay(("127.0.0.1", 5555), ("192.0.2.1", 4433), 0.15)

    def begin(_: int) -> socket.socket:
        link = fleet.connect(A if control else "127.0.0.1:5555")[1]
        link.sendall(bytes(MIB))
        need(has_read.acquire(timeout=120), "the service gets no upload")
        return link

    with ThreadPoolExecutor(4) as pool:
        links = list(pool.map(begin, range(CLIENTS)))
    for link in links:
        threading.Thread(target=send_more, args=[link], daemon=True).start()

    def held() -> float:
        return backend.metric("homing_buffered_bytes") / MIB

    need(until(lambda: held() > 4, 120), "the uploads do not stall")
    is_short = until(lambda: held() > 16, 10)
    expect(not is_short, f"they hold {held():.0f} of the budget's 32 MiB")
