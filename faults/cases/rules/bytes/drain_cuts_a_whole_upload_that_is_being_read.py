import socket
import socketserver
import time

from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import Fleet
from rig.process import HOMING

SIZE, RATE = 600_000, 10_000


@case()
def drain_cuts_a_whole_upload_that_is_being_read(control: bool) -> None:
    """A service needs a minute for an upload whose sender has gone, and its backend drains. The control has no drain."""
    ends: list[tuple[int, str]] = []

    class Slow(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            count = 0
            try:
                while data := self.request.recv(4096):
                    count += len(data)
                    time.sleep(len(data) / RATE)
                ends.append((count, "its end"))
            except OSError as error:
                ends.append((count, repr(error)))

    settings = [f"forward.to={gateway.serve(Slow)}"]
    fleet = Fleet().start(1, 1, program=HOMING, settings=settings)
    backend = fleet.backends[0]
    connect = gateway.connect(fleet.home, "127.0.9.1:4433")
    with socket.create_connection(("127.0.0.1", 8000), 30) as connection:
        connection.sendall(bytes(SIZE))
    time.sleep(3)
    # Nothing more can come from here on, so the control shows that the upload had arrived whole.
    connect.child.terminate()
    need(connect.child.wait(10) == 0, "homing connect failed")
    began = time.monotonic()
    if not control:
        need(backend.stop() == 0, "the drain failed")
    took = time.monotonic() - began
    need(until(lambda: ends, 100), "the service is still reading")
    expect(
        ends == [(SIZE, "its end")],
        f"the service read {ends[0][0]} bytes of {SIZE} and then {ends[0][1]}; the drain ended after {took:.0f} s of its 120",
    )
