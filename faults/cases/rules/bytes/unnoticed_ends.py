"""One end of a stream to a service has gone, and the other learns of it late."""

import socket
import time

from faults.kit.app import TOKEN, App, Radio
from rig.case import case, expect, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

IDLE_TIMEOUT_S = 180


def start(address: str) -> tuple[Fleet, App]:
    fleet = Fleet().start(1, 2, PUBLIC, HOMING, ['services.api="tcp://127.0.0.1:8080"'])
    TOKEN.write_text(fleet.token())
    app = App(fleet, address)
    app.do("open ann phone")
    app.do("stream s api")
    return fleet, app


@case()
def exited_app_outlasts_the_idle_timeout(control: bool) -> None:
    """An app closes its courier and exits 2 s later, with a finished upload unsent. The control's has been sent, so its close has too."""
    with socket.create_server(("127.0.0.1", 8080)) as service:
        fleet, app = start(Radio(kbit=50).address)
        for command in (
            f"write s {100 if control else 50_000}",
            "finish s",
            "drop s",
            "release",
        ):
            app.do(command)
        time.sleep(2)
        app.child.kill()
        has_left = until(
            lambda: not any(it.metric("homing_sessions ") for it in fleet.backends),
            20 if control else IDLE_TIMEOUT_S + 5,
        )
        expect(has_left, "the backend still has the session")
        with service.accept()[0] as link, link.makefile("rb") as upload:
            link.settimeout(20)
            try:
                length = len(upload.read())
            except ConnectionResetError:
                length = None
    expect(
        length == (100 if control else None), f"an upload ended well at {length} bytes"
    )


@case()
def long_wait_hides_a_dead_backend(control: bool) -> None:
    """The backend is killed when the app has waited 8 s for a response. In the control it has only just asked."""
    with socket.create_server(("127.0.0.1", 8080)):
        fleet, app = start(PUBLIC)
        owner = next(it for it in fleet.backends if it.metric("homing_sessions "))
        app.do("write s 100")
        time.sleep(0 if control else 8)
        owner.process.child.kill()
        answer = app.ask("read s 1", 10)
    expect(
        answer.startswith("error"), "the app still waits 10 s after its backend's death"
    )
