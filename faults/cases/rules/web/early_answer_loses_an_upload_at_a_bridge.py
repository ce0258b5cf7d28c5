"""A service that answers first and reads on gets the whole upload, by HTTP/1.1 too."""

from functools import partial

from faults.cases.rules.web.requests import has_seen
from faults.kit import web
from faults.kit.web import Service, head, read_head
from rig.case import case, expect, expect_soon, need

CHUNKED, CHUNK = "Transfer-Encoding: chunked", b"4\r\nhalf\r\n"
TRAILERS = CHUNK + b"0\r\nSum: 0\r\n\r\n"


class Accepting(Service):
    def do_POST(self) -> None:
        self.wfile.write(b"HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")
        self.seen.append(f"{len(self.body())} at {self.path}")


def upload(
    site: web.Site, path: str, fields: list[str], start: bytes, rest: bytes
) -> bool:
    """Sends the `rest` after the answer, and says whether that closed the connection."""
    with site.tls() as link:
        link.sendall(head(f"POST {path}", fields) + start)
        need(" 202 " in (answer := read_head(link)), "there is no early answer")
        link.sendall(rest)
        expect_soon(partial(has_seen, f"8 at {path}"), f"the body of {path}", 30)
    return "connection: close" in answer.lower()


@case()
def early_answer_loses_an_upload_at_a_bridge(control: bool) -> None:
    """The end of each kind of body follows its answer. In the control the request says `Connection: close`."""
    site = web.Site({"http3.identity": "none"}, Accepting)
    more = ["Connection: close"] * control
    closes = [
        upload(site, "/length", ["Content-Length: 8", *more], b"half", b"half"),
        upload(site, "/chunks", [CHUNKED, *more], CHUNK, CHUNK + b"0\r\n\r\n"),
    ]
    expect(control or not any(closes), "the answer would make curl stop sending")
    upload(site, "/trailers", [CHUNKED, "Trailer: Sum", *more], CHUNK, TRAILERS)


@case()
def early_answer_loses_an_upload_with_surprise_trailers(control: bool) -> None:
    """Trailers that were not announced follow the answer. In the control they were announced."""
    site = web.Site({"http3.identity": "none"}, Accepting)
    upload(site, "/trailers", [CHUNKED, *["Trailer: Sum"] * control], CHUNK, TRAILERS)
