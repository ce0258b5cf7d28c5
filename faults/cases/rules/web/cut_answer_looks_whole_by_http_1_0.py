"""An answer that was cut off never looks whole, though only the connection's end delimits it."""

import threading

from faults.kit import web
from rig.case import case, expect, need
from rig.process import Process

HALF_WAS_READ = threading.Semaphore(0)


class Halting(web.Service):
    def do_GET(self) -> None:
        self.close_connection = True
        self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
        self.wfile.write(b"5\r\nhalf\n\r\n")
        HALF_WAS_READ.acquire()
        if self.path == "/whole":
            self.wfile.write(b"0\r\n\r\n")


@case()
def cut_answer_looks_whole_by_http_1_0(control: bool) -> None:
    """A service dies in the middle of an answer with no length, and then a bridge does. In the control the answer ends."""
    site = web.Site({"http3.identity": "none"}, Halting)
    for path in ["/whole"] if control else ["/whole", "/service", "/bridge"]:
        options = "--http1.0", "-sN", "--cacert", site.fleet.ca
        curl = Process("curl", "curl", *options, web.ORIGIN + path)
        need(curl.line(60) == "half", "the answer does not begin")
        if path == "/bridge":
            site.bridge.kill()
        HALF_WAS_READ.release()
        status = curl.child.wait(60)
        expect(
            (status == 0) == (path == "/whole"), f"for {path}, curl exits with {status}"
        )
