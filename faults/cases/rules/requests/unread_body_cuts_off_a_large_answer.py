"""The gateway's `Connection: close` makes gunicorn reset its connection, which drops the end of its answer."""

import http.client
import time
from pathlib import Path

from faults.kit import web_servers
from faults.kit.gateways import as_driver, connect
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process

SIZE = 12_000_000
WSGI = f"""
def application(request, respond):
    respond("200 OK", [("Content-Length", "{SIZE}")])
    return [b"m" * {SIZE}]
"""


def download(port: int, body: bytes) -> int:
    """It reads about 6 MB a second."""
    link, got = http.client.HTTPConnection("127.0.0.1", port, timeout=60), 0
    try:
        link.request("POST", "/maps", body)
        answer = link.getresponse()
        while more := answer.read(65536):
            got += len(more)
            time.sleep(0.01)
    except (ConnectionError, http.client.HTTPException):
        pass
    link.close()
    return got


@case()
def unread_body_cuts_off_a_large_answer(control: bool) -> None:
    """The handler has no use for the request's 20 kB. In the control the request has no body."""
    Path("wsgi.py").write_text(WSGI)
    Process(
        "gunicorn",
        "gunicorn",
        "--threads=8",
        "--keep-alive=75",
        "--bind=127.0.0.1:8082",
        "wsgi",
    )
    settings = [
        f'services.api="http://{web_servers.once_it_listens(8082)}?identity=plain"'
    ]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    body = b"" if control else b"b" * 20_000
    need(download(8082, body) == SIZE, "it fails with no gateway too")
    got = [download(8000, body) for _ in range(3)]
    expect(got == [SIZE] * 3, f"of {SIZE} bytes, the app got {got}")
