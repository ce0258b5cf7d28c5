"""Clients of a bridge each send a whole POST by HTTP/1.1, and end their side in good order."""

import contextlib
import socket

from faults.kit import web
from rig.case import case, expect, until

CLIENTS = 30


@case()
def bridge_drops_a_whole_request_whose_sender_has_gone(control: bool) -> None:
    """In the control they leave it open until the answer."""
    site, fields = (
        web.Site({"http3.identity": "none"}),
        ["Content-Length: 4", "Connection: close"],
    )
    for number in range(CLIENTS):
        with site.tls() as link:
            # The request and its end leave together.
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, not control)
            link.sendall(web.head(f"POST /{number}", fields) + b"scan")
            if not control:
                socket.socket.shutdown(link, socket.SHUT_WR)
            # Nothing is left unread, so no reset can cost the bridge a byte.
            with contextlib.suppress(OSError):
                while link.recv(4096):
                    pass

    def count() -> int:
        return sum(it.startswith("whole") for it in web.Service.seen)

    expect(
        until(lambda: count() == CLIENTS, 15),
        f"whole requests are dropped: the service got {count()} of {CLIENTS}",
    )
