import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from faults.kit.app import TOKEN, App
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

BYTES = 400_000


def start() -> tuple[App, Callable[[int], bool]]:
    """An app, and a call that has the service read one upload."""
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

    return app, is_whole


def upload(app: App, count: int) -> None:
    for _ in range(count):
        for command in "stream s api", f"write s {BYTES}", "finish s", "drop s":
            app.do(command)


@case()
def paused_service_loses_whole_uploads(control: bool) -> None:
    """An app sends uploads and wants no answers, while their service stands still for 6 s. In the control it does not."""
    (app, is_whole), count = start(), 90
    with ThreadPoolExecutor(count) as pool:
        early = pool.map(is_whole, range(count * control))
        upload(app, count)
        time.sleep(6)
        whole = sum(early if control else pool.map(is_whole, range(count)))
    expect(whole == count, f"the service got {whole} of {count} uploads whole")


@case()
def paused_service_loses_uploads_past_a_sessions_streams(control: bool) -> None:
    """The service stands still for the first 12 s, and the app has more uploads than its session has streams."""
    (app, is_whole), count = start(), 120

    def is_whole_later(number: int) -> bool:
        time.sleep(0 if control else 12)
        return is_whole(number)

    with ThreadPoolExecutor(count) as pool:
        outcomes = pool.map(is_whole_later, range(count))
        upload(app, count)
        whole = sum(outcomes)
    expect(whole == count, f"the service got {whole} of {count} uploads whole")
