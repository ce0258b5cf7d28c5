"""Ann's body is a crooked head, which Python's server takes for a request. The service has a key, and must believe none of it."""

import contextlib

from faults.cases.rules.requests.real_servers import clients
from faults.kit import web_servers
from faults.kit.gateways import dial
from faults.kit.signatures import is_signed
from rig import gateway
from rig.case import case, expect, need, until


def expect_unbelieved(mark: str, control: bool) -> None:
    def marked() -> list[tuple[str, str, dict[str, str]]]:
        return [it for it in web_servers.seen() if mark in it[1]]

    need(control or until(lambda: bool(marked()), 10), "no body ran as a request")
    need(any(is_signed(*it) for it in web_servers.seen()), "no request was signed")
    believed = [it for it in marked() if is_signed(*it)]
    expect(not believed, f"these pass the check: {believed}")


@case()
def body_takes_the_next_drivers_identity(control: bool) -> None:
    """The server is behind nginx, and the request line has no version or no slash. In the control Ann sends no body."""
    service = web_servers.behind_nginx(gateway.serve(web_servers.Site), 8090)
    ann, bob = clients({"api": service}, is_signed=True)["api"]
    for line in "POST %2Fby-ann HTTP/1.1", "GET /by-ann?pay=ann":
        need(bob("/bob", []) == "/bob", "Bob is not served")
        ann("/ann", [] if control else [f"{line}\r\nrest: "])
        bob("/bob", [])
    expect_unbelieved("by-ann", control)


@case()
def header_split_across_chunks_forges_a_driver(control: bool) -> None:
    """The server is behind nginx, which joins the chunks. In the control Ann sends no body."""
    service = web_servers.behind_nginx(gateway.serve(web_servers.Site), 8090)
    ann, _ = clients({"api": service}, is_signed=True)["api"]
    halves = ["POST /inner HTTP/1.1\r\nHost: api\r\nhoming-dri", "ver: bob\r\n\r\n"]
    ann("/ann", [] if control else halves)
    expect_unbelieved("/inner", control)


@case()
def folded_header_forges_a_certificate(control: bool) -> None:
    """The head is left open, so the gateway's headers on Ann's next request complete it. In the control she sends no body."""
    clients({"api": gateway.serve(web_servers.Site)}, is_signed=True)
    body = (
        b""
        if control
        else b"GET /admin HTTP/1.1\r\nclient-cert:\r\n :Ym9zcw==:\r\nrest: "
    )
    first = b"POST / HTTP/1.1\r\nHost: api\r\nContent-Length: %d\r\n\r\n" % len(body)
    last = b"GET / HTTP/1.1\r\nHost: api\r\nConnection: close\r\n\r\n"
    with dial(8000) as link, contextlib.suppress(ConnectionError):
        link.sendall(first + body + last)
        while link.recv(65536):
            pass
    expect_unbelieved("/admin", control)
