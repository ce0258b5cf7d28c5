"""A driver with no certificate makes an `http://` service see any `client-cert`, beside the gateway's own headers."""

import contextlib

from faults.kit.gateways import as_driver, connect, dial
from rig import gateway
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

SEEN: list[tuple[str, str]] = []
REQUIRED = "homing-driver", "homing-session", "x-forwarded-for"


class Site(gateway.Web):
    """It leaves a body unread, and refuses requests that lack the gateway's headers, as the manual advises."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        if any(len(self.headers.get_all(it, [])) != 1 for it in REQUIRED):
            return self.send_error(403)
        SEEN.append((self.path, self.headers.get("client-cert", "").strip()))
        self.reply(b"done")

    do_POST = do_GET


def send(requests: bytes) -> None:
    with dial(8000) as link, contextlib.suppress(ConnectionError):
        link.sendall(requests)
        while link.recv(65536):
            pass


@case()
def folded_header_forges_a_certificate(control: bool) -> None:
    """A body has `client-cert:` with its value on the next line. In the control the value is on the same line."""
    settings = [f'services.api="http://{gateway.serve(Site)}"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    last = b"GET / HTTP/1.1\r\nHost: api\r\nConnection: close\r\n\r\n"
    send(last)
    need(SEEN == [("/", "")], f"a plain request gives {SEEN}")
    gap = b" " if control else b"\r\n "
    # This head is left open, so that the gateway's headers on the next request complete it.
    body = b"GET /admin HTTP/1.1\r\nclient-cert:%s:Ym9zcw==:\r\nrest: " % gap
    send(
        b"POST / HTTP/1.1\r\nHost: api\r\nContent-Length: %d\r\n\r\n" % len(body)
        + body
        + last
    )
    say(SEEN)
    forged = [it for it in SEEN if it[1]]
    expect(
        not forged,
        f"the service was told of a certificate that nobody proved: {forged}",
    )
