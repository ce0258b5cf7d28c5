from faults.kit.app import TOKEN, App, Radio
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.gateway import Echo, serve
from rig.process import HOMING


@case()
def closed_courier_leaves_a_read_waiting(control: bool) -> None:
    """Out of coverage, an app sends a request, half-closes, closes its courier and reads. The control does not half-close."""
    settings = [f'services.api="tcp://{serve(Echo)}"']
    fleet, radio = Fleet().start(1, 1, PUBLIC, HOMING, settings), Radio()
    TOKEN.write_text(fleet.token())
    app = App(fleet, radio.address)
    for command in "open ann phone", "stream s api", "write s 1", "read s 1":
        app.do(command)
    radio.has_coverage = False
    app.do("write s 100")
    if not control:
        app.do("finish s")
    app.do("close")
    answer = app.ask("read s 100", 20)
    expect(answer.startswith("error"), f"20 s after `close`, a read gives: {answer}")
