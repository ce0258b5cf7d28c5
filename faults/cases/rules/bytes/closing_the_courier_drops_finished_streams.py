import socketserver

from faults.kit.app import TOKEN, App, Radio
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.gateway import serve
from rig.process import HOMING

SIZE = 50_000


@case()
def closing_the_courier_drops_finished_streams(control: bool) -> None:
    """An app finishes a stream, drops its courier and awaits `shutdown`. The control first waits for the service."""
    ends = []

    class Sink(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            count = 0
            self.request.sendall(b"!")
            try:
                while data := self.request.recv(65536):
                    count += len(data)
                ends.append((count, "its end"))
            except OSError:
                ends.append((count, "a reset"))

    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [f'services.log="tcp://{serve(Sink)}"'])
    TOKEN.write_text(fleet.token())
    app = App(fleet, Radio().address)
    for command in (
        "open ann phone",
        "stream s log",
        "read s 1",
        f"write s {SIZE}",
        "finish s",
        "drop s",
    ):
        app.do(command)
    if control:
        need(until(lambda: ends, 10), "the service got no end")
    app.do("release")
    app.do("shutdown")
    until(lambda: ends, 10)
    expect(
        ends == [(SIZE, "its end")],
        f"`shutdown` returned, and of a finished stream of {SIZE} bytes the service got {ends}",
    )
