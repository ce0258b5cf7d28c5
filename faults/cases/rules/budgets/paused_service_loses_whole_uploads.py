import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from faults.kit.app import TOKEN, App
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

UPLOADS, BYTES = 90, 400_000


@case()
def paused_service_loses_whole_uploads(control: bool) -> None:
    """An app sends uploads and wants no answers, while their service stands still for 6 s. In the control it does not."""
    listener = socket.create_server(("127.0.0.1", 8080), backlog=500)
    listener.settimeout(30)
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, ['services.api="tcp://127.0.0.1:8080"'])
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    app.do("open ann phone")

    def is_whole(_: int) -> bool:
        with suppress(OSError), listener.accept()[0] as link:
            link.settimeout(30)
            return len(link.makefile("rb").read()) == BYTES
        return False

    with ThreadPoolExecutor(UPLOADS) as pool:
        early = pool.map(is_whole, range(UPLOADS * control))
        for _ in range(UPLOADS):
            for command in "stream s api", f"write s {BYTES}", "finish s", "drop s":
                app.do(command)
        time.sleep(6)
        whole = sum(early if control else pool.map(is_whole, range(UPLOADS)))
    expect(whole == UPLOADS, f"the service got {whole} of {UPLOADS} uploads whole")
