import socketserver
import time

from faults.kit.app import TOKEN, App, Radio
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.gateway import serve
from rig.process import HOMING


class Hung(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        time.sleep(300)


@case()
def next_driver_waits_for_the_last_ones_upload(control: bool) -> None:
    """Ann gives up an upload to a hung service. The app opens Bob's courier, and then drops hers. The control drops hers first."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [f'services.log="tcp://{serve(Hung)}"'])
    TOKEN.write_text(fleet.token())
    app = App(fleet, Radio().address)
    app.do("open ann anns-phone")
    app.do("stream s log")
    app.ask("write s 50000000", 8)
    app.do("finish s")
    app.do("drop s")
    TOKEN.write_text(fleet.token("bob"))
    app.do("set-aside")
    for step in sorted(["drop-aside", "open bob bobs-phone"], reverse=not control):
        app.do(step)
        time.sleep(0.5)
    answer = app.ask("upload parcel normal 1000 1", 45)
    expect(
        answer == "ok",
        f"45 s after Ann's courier closed, Bob's first photo gives: {answer}",
    )
