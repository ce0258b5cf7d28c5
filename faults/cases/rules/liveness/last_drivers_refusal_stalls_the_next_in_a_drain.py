import signal
import socketserver
import time

from faults.kit.app import TOKEN, App
from faults.kit.dispatch import add_backend, start
from rig.case import case, expect, need
from rig.fleet import wait_ready
from rig.gateway import serve


class Hung(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        time.sleep(300)


@case()
def last_drivers_refusal_stalls_the_next_in_a_drain(control: bool) -> None:
    """Ann's closed courier still owes bytes when she is revoked. Bob has the phone by then, and later his backend drains. The control revokes nobody."""
    fleet, dispatcher = start(1, f'services.log="tcp://{serve(Hung)}"')
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    app.do("open ann anns-phone")
    app.do("stream s log")
    app.ask("write s 50000000", 3)
    for command in "finish s", "drop s", "close":
        app.do(command)
    time.sleep(0.5)
    TOKEN.write_text(fleet.token("bob"))
    app.do("open bob bobs-phone")
    app.do("ping-confirmed here")
    if not control:
        need(dispatcher.settle("revoke.ann", Sequence=1) == "revoked", "not revoked")
    time.sleep(1)
    wait_ready(add_backend(fleet).start())
    fleet.backends[0].signal(signal.SIGTERM)
    for n in range(30):
        answer = app.ask(f"upload parcel-{n} normal 100 1", 10)
        expect(
            answer == "ok",
            f"beside a ready backend, Bob's photo waits 10 s in a drain: {answer}",
        )
        time.sleep(1)
