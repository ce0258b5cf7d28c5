"""A service that answers first and reads on gets the whole upload, by HTTP/1.1 too."""

from functools import partial
from http.client import HTTPResponse
from pathlib import Path

from faults.cases.rules.web.requests import has_seen
from faults.kit import web
from faults.kit.web import Service, head, read_head
from rig.case import case, expect, expect_soon, need

CHUNKED, CHUNK = "Transfer-Encoding: chunked", b"4\r\nhalf\r\n"
TRAILERS = CHUNK + b"0\r\nSum: 0\r\n\r\n"


class Accepting(Service):
    def handle_expect_100(self) -> bool:
        return True

    def do_POST(self) -> None:
        """Its 100 and its answer leave together."""
        go_on = b"HTTP/1.1 100 Continue\r\n\r\n" * ("expect" in self.headers)
        status = 204 if self.path == "/no-content" else 202
        answer = b"HTTP/1.1 %d Yes\r\nContent-Length: 0\r\n\r\n" % status
        self.wfile.write(go_on + answer)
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


@case()
def early_answer_stops_curls_upload_at_a_bridge(control: bool) -> None:
    """curl gives up an upload once it has a whole answer. In the control a short upload leaves with its head."""
    site = web.Site({"http3.identity": "none"}, Accepting)
    size = 8 if control else 1_000_000
    Path("upload").write_bytes(bytes(size))
    slowly = "--limit-rate", "500K", "--data-binary", "@upload"
    for path, *options in [
        ("/old", "--http1.0"),
        ("/no-content", "--http1.0"),
        ("/asked", "--http1.1", "-H", "Expect:" if control else "Expect: 100-continue"),
    ]:
        answer = site.curl(*slowly, *options, web.ORIGIN + path)
        expect(answer.status in (202, 204), f"curl gets {answer} for {path}")
        expect_soon(partial(has_seen, f"{size} at {path}"), f"the body of {path}", 30)


@case()
def upload_goes_on_after_its_whole_answer_at_a_bridge(control: bool) -> None:
    """A client sends the rest only once it has all of the answer. In the control it asks for no 100, and has no trailers."""
    site = web.Site({"http3.identity": "none"}, Accepting)
    asking = ["Expect: 100-continue"] * (not control)
    for path in "/accepted", "/no-content":
        with site.tls() as link:
            link.sendall(head(f"POST {path}", [CHUNKED, *asking]))
            expect(control or " 100 " in read_head(link), "the answer passes its 100")
            link.sendall(CHUNK)
            with HTTPResponse(link) as answer:
                answer.begin()
                expect(answer.status in (202, 204) and not answer.read(), "no answer")
            link.sendall(CHUNK + b"0\r\n\r\n" if control else TRAILERS)
            expect_soon(partial(has_seen, f"8 at {path}"), f"the body of {path}", 30)
