"""A body's forged `homing-driver` passes the gateway if a chunk ends inside its name."""

import socket
from contextlib import suppress
from pathlib import Path

from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.network import listens
from rig.process import HOMING, Process

SEEN: list[tuple[str, str]] = []


class Site(gateway.Web):
    """It answers without reading a body."""

    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        SEEN.append((self.path, self.headers.get("homing-driver", "")))
        with suppress(OSError):
            self.reply(b"")


def post(*chunks: bytes) -> None:
    body = b"".join(b"%x\r\n%s\r\n" % (len(it), it) for it in (*chunks, b""))
    with suppress(OSError), socket.create_connection(("127.0.0.1", 8000), 20) as link:
        link.sendall(
            b"POST /outer HTTP/1.1\r\nHost: api\r\nTransfer-Encoding: chunked\r\n\r\n"
            + body
        )
        link.recv(1000)


@case()
def header_split_across_chunks_forges_a_driver(control: bool) -> None:
    """The service is behind nginx, which joins the chunks. In the control the body is one chunk."""
    settings = Path("nginx.conf").absolute()
    settings.write_text(f"""
        daemon off; master_process off; pid {settings}.pid; error_log stderr; events {{}}
        http {{
            access_log off;
            upstream api {{ server {gateway.serve(Site)}; keepalive 4; }}
            server {{
                listen 127.0.0.1:8080;
                location / {{ proxy_pass http://api; proxy_http_version 1.1; proxy_set_header Connection ""; }}
            }}
        }}""")
    Process("nginx", "nginx", "-e", "stderr", "-c", settings)
    need(until(lambda: listens("127.0.0.1", 8080), 20), "nginx does not start")
    fleet = Fleet().start(
        1, 1, PUBLIC, HOMING, ['services.api="http://127.0.0.1:8080"']
    )
    (token := fleet.home / "ann.token").write_text(fleet.token("ann"))
    place = "--name", "localhost", "--listen", "127.0.0.1:8000", "--ca", fleet.ca
    connect = Process(
        "connect",
        HOMING,
        "connect",
        PUBLIC,
        *place,
        "--service",
        "api",
        "--token-file",
        token,
    )
    need(connect.line(60), "homing connect did not start")
    post()
    need(SEEN == [("/outer", "ann")], f"the service saw {SEEN}")
    halves = b"POST /inner HTTP/1.1\r\nHost: api\r\nhoming-dri", b"ver: bob\r\n\r\n"
    post(*([b"".join(halves)] if control else halves))
    expect(
        not until(lambda: ("/inner", "bob") in SEEN, 3),
        f"with only Ann's token, the service saw {SEEN}",
    )
