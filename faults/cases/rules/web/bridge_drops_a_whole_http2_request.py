"""Clients of a bridge each send a whole POST by HTTP/2, and end their side in good order."""

import contextlib
import socket
import ssl
from functools import partial

from faults.cases.rules.web.requests import has_seen
from faults.kit import web
from rig.case import case, expect, until

CLIENTS = 30
DATA, HEADERS, SETTINGS = 0, 1, 4


def frame(kind: int, flags: int, stream: int, body: bytes) -> bytes:
    return len(body).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + body


def post(path: str) -> bytes:
    fields = {"method": "POST", "scheme": "https", "authority": web.HOST, "path": path}
    block = b"".join(
        b"\0%c:%s%c%s" % (len(name) + 1, name.encode(), len(it), it.encode())
        for name, it in fields.items()
    )
    preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0, b"")
    return preface + frame(HEADERS, 4, 1, block) + frame(DATA, 1, 1, b"scan")


@case()
def bridge_drops_a_whole_http2_request(control: bool) -> None:
    """In the control they stay until the service has it."""
    site = web.Site({"http3.identity": "none"})
    context = ssl.create_default_context(cafile=site.fleet.ca)
    context.set_alpn_protocols(["h2"])
    for number in range(CLIENTS):
        tcp = socket.create_connection((web.BRIDGE, 443), 60)
        with context.wrap_socket(tcp, server_hostname=web.HOST) as link:
            # The request and its end leave together.
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, not control)
            link.sendall(post(f"/{number}"))
            if control:
                until(partial(has_seen, f"whole /{number}"), 30)
            socket.socket.shutdown(link, socket.SHUT_WR)
            with contextlib.suppress(OSError):
                while socket.socket.recv(link, 4096):
                    pass

    def count() -> int:
        return sum(it.startswith("whole") for it in web.Service.seen)

    expect(
        until(lambda: count() == CLIENTS, 10),
        f"whole requests are dropped: the service got {count()} of {CLIENTS}",
    )
