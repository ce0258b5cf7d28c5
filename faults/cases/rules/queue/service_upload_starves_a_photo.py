import socketserver
import time

from faults.kit.app import TOKEN, App, Radio
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.gateway import serve
from rig.process import HOMING


@case()
def service_upload_starves_a_photo(control: bool) -> None:
    """A status and a photo are queued beside a long upload to a service, at 2 Mbit/s. The control queues no status."""
    taken = [0]

    class Sink(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            while data := self.request.recv(65536):
                taken[0] += len(data)

    fleet = Fleet().start(
        1, 1, PUBLIC, HOMING, [f'services.video="tcp://{serve(Sink)}"']
    )
    TOKEN.write_text(fleet.token())
    app = App(fleet, Radio(0.1, kbit=2000).address)
    for command in ("open ann phone", "stream s video", "keep-writing s"):
        app.do(command)
    time.sleep(2)
    if not control:
        app.do("enqueue parcel:status normal 20 1")
    app.do("enqueue parcel normal 200000 1")
    before = taken[0]
    outcome = app.ask("peek-outcome", 30)
    need(taken[0] > before, "the upload to the service stood still")
    expect(
        outcome == "ok parcel Ok(())",
        f"in 30 s the service got {taken[0] - before} bytes, and the photo's progress is `{app.do('progress')}` of 200000",
    )
