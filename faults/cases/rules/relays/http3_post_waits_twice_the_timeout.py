"""A service has hung, and a client sends it a POST of one byte by HTTP/3."""

import threading
import time

from faults.kit import web
from rig import gateway
from rig.case import case, expect, need

TIMEOUT = 8


@case()
def http3_post_waits_twice_the_timeout(control: bool) -> None:
    """The control sends a GET."""

    class Hung(gateway.Web):
        def do_GET(self) -> None:
            threading.Event().wait()

        do_POST = do_GET

    site = web.Site({"http3.identity": "none", "http3.timeout": f"{TIMEOUT}s"}, Hung)
    ask = web.patient(site.by_http3())
    began = time.monotonic()
    answer = ask("GET", "/", {}, b"") if control else ask("POST", "/", {}, b"x")
    took = time.monotonic() - began
    need(answer.status == 504, f"the client got {answer}")
    expect(
        took < 1.75 * TIMEOUT,
        f"the 504 is late: it came after {took:.1f} s, with `http3.timeout` at {TIMEOUT} s",
    )
