import socket
import time
from signal import SIGTERM
from socketserver import BaseRequestHandler

from rig import gateway
from rig.case import case, expect, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


class Count(BaseRequestHandler):
    def handle(self) -> None:
        total = 0
        try:
            while data := self.request.recv(65536):
                total += len(data)
            self.request.sendall(str(total).encode())
        except OSError as error:
            say("the service:", error)


@case()
def drain_cuts_an_advancing_gateway_upload(control: bool) -> None:
    """An upload of 8 s through `homing connect` meets a drain of 3 s whose `drain_limit` is 2 minutes. The control's drain is 30 s."""
    settings = [
        f"forward.to={gateway.serve(Count)}",
        f"backend.drain={30 if control else 3}s",
        "backend.drain_limit=2m",
    ]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    gateway.connect(fleet.home, PUBLIC)
    link, began = socket.create_connection(("127.0.0.1", 8000), 10), time.monotonic()
    try:
        for n in range(80):
            link.sendall(bytes(10_000))
            if n == 10:
                fleet.backends[0].signal(SIGTERM)
            time.sleep(0.1)
        link.shutdown(socket.SHUT_WR)
        answer = link.recv(100).decode()
    except OSError as error:
        answer = f"{error}, {time.monotonic() - began - 1:.1f} s into the drain"
    expect(
        answer == "800000", f"an upload that advanced every 100 ms was cut: {answer}"
    )
