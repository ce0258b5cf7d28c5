"""An app gives up its requests to a service that has hung, and closes their descriptors."""

import socketserver
import threading

from faults.kit.socket_app import SocketApp
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.gateway import Echo, serve
from rig.process import HOMING

# A session may have 64 streams in use, and a stall may give the phone further sessions.
REQUESTS = 5 * 64


@case()
def closed_descriptors_block_every_service(control: bool) -> None:
    """After each it connects to a sound service. The control gives up plain sockets."""
    requests = []

    class Hung(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            requests.append(self.request.recv(100))
            threading.Event().wait()

    services = [
        f'services.hung="tcp://{serve(Hung)}"',
        f'services.api="tcp://{serve(Echo)}"',
    ]
    app = SocketApp(Fleet().start(1, 1, PUBLIC, HOMING, services))

    def request(service: str) -> None:
        expect(
            until(lambda: app.does(f"connect {service}"), 15),
            f"after {len(requests)} abandoned requests, the app cannot connect to {service}",
        )
        app.do(*["detach"] * (not control), "write 10")

    while (count := len(requests)) < REQUESTS:
        request("hung")
        need(until(lambda: len(requests) > count, 30), "a request does not arrive")
        request("api")
