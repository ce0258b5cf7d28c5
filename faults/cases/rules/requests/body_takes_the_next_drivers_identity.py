"""A body that ends within a head passes the search, if its request line has no version or no slash."""

import contextlib
import http.client

from faults.kit import web_servers
from faults.kit.gateways import as_driver, connect
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

LINES = "POST %2Fby-ann HTTP/1.1", "GET /by-ann?pay=ann"


def ask(port: int, target: str, body: str | None = None) -> str:
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    with contextlib.closing(link):
        try:
            link.request("POST" if body else "GET", target, body)
            return link.getresponse().read().decode()
        except (OSError, http.client.HTTPException) as error:
            return repr(error)


@case()
def body_takes_the_next_drivers_identity(control: bool) -> None:
    """Python's server is behind nginx, with no key. The control's request line has both a slash and a version."""
    service = web_servers.behind_nginx(gateway.serve(web_servers.Site), 8090)
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [f'services.api="http://{service}"'])
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    connect(fleet, 8001, *as_driver(fleet, "bob"))
    for line in ["GET /by-ann HTTP/1.1"] if control else LINES:
        need(ask(8001, "/bob") == "/bob", "Bob is not served")
        need(ask(8000, "/ann") == "/ann", "Ann is not served")
        ask(8000, "/ann", f"{line}\r\nrest: ")
        ask(8001, "/bob")
    forged = [
        (method, target)
        for method, target, headers in web_servers.seen()
        if "by-ann" in target
        and headers.get("homing-driver") == "bob"
        and "homing-session" in headers
    ]
    expect(not forged, f"Ann's requests came with Bob's name and session: {forged}")
