"""A service that answers first and reads on gets the whole upload, by HTTP/1.1 too."""

from functools import partial

from faults.cases.rules.web.requests import has_seen
from faults.kit import web
from faults.kit.web import Service, head, read_head
from rig.case import case, expect_soon, need

# Each path's framing, and what is sent before the answer and after it.
CHUNK = b"4\r\nhalf\r\n"
BODIES = {
    "/length": ("Content-Length: 8", b"half", b"half"),
    "/chunks": ("Transfer-Encoding: chunked", CHUNK, CHUNK + b"0\r\n\r\n"),
    "/trailers": ("Transfer-Encoding: chunked", CHUNK, CHUNK + b"0\r\nSum: 0\r\n\r\n"),
}


class Accepting(Service):
    def do_POST(self) -> None:
        self.wfile.write(b"HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")
        self.seen.append(f"{len(self.body())} at {self.path}")


@case()
def early_answer_loses_an_upload_at_a_bridge(control: bool) -> None:
    """The end of each kind of body follows its answer, on a connection that stays open. In the control the request says `Connection: close`."""
    site = web.Site({"http3.identity": "none"}, Accepting)
    for path, (framing, start, rest) in BODIES.items():
        with site.tls() as link:
            fields = [framing, *["Connection: close"] * control]
            link.sendall(head(f"POST {path}", fields) + start)
            need(" 202 " in read_head(link), "there is no early answer")
            link.sendall(rest)
            expect_soon(partial(has_seen, f"8 at {path}"), f"the body of {path}", 30)
