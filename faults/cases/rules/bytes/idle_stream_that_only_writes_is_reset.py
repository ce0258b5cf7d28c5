"""An app shuts its socket's input, writes a line to a log service, and writes the next minutes later."""

import socketserver
import threading

from faults.kit.socket_app import SocketApp
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.gateway import serve
from rig.process import HOMING

# It outlasts the 180 s for which a backend waits for a service that takes nothing. No setting shortens that.
IDLE_SECONDS = 220


@case()
def idle_stream_that_only_writes_is_reset(control: bool) -> None:
    """The control leaves the input open."""
    got, is_reset = bytearray(), threading.Event()

    class Log(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            try:
                while data := self.request.recv(100):
                    got.extend(data)
            except ConnectionError:
                is_reset.set()

    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [f'services.log="tcp://{serve(Log)}"'])
    app = SocketApp(fleet)
    app.do("connect log", *["shutdown-input"] * (not control), "write 10")
    need(until(lambda: len(got) == 10, 30), "the first line does not arrive")
    expect(not is_reset.wait(IDLE_SECONDS), "the idle stream is reset")
    expect(
        app.does("write 10") and until(lambda: len(got) == 20, 30),
        "the second line does not arrive",
    )
