import socketserver
import time
from contextlib import suppress

from faults.kit.app import TOKEN, App, Radio
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.gateway import serve
from rig.process import HOMING


class Sink(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        with suppress(OSError):
            while self.request.recv(65536):
                pass


@case()
def closed_courier_stores_a_cancelled_photo(control: bool) -> None:
    """With no coverage, an app queues a photo, finishes a stream to a service, reopens its courier and cancels the photo. The control finishes no stream."""
    settings = [f'services.log="tcp://{serve(Sink)}"']
    fleet, radio = Fleet().start(1, 1, PUBLIC, HOMING, settings), Radio()
    TOKEN.write_text(fleet.token())
    app = App(fleet, radio.address)
    for command in "open ann phone", "stream s log", "write s 100", "ping-confirmed a":
        app.do(command)
    radio.has_coverage = False
    app.do("enqueue parcel normal 20000 1")
    need(until(lambda: app.do("progress") == "parcel=0", 5), "the photo did not begin")
    if not control:
        app.do("write s 50000")
        app.do("finish s")
    for command in "close", "open ann phone":
        app.do(command)
    need(app.do("cancel parcel") == "true", "the photo was not cancelled")
    radio.has_coverage = True
    time.sleep(10)
    answer = app.ask("upload parcel normal 20000 2")
    expect(
        answer == "ok",
        f"a photo was cancelled before the fleet had a byte of it, and its retake gets: {answer}",
    )
