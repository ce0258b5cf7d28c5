"""What a revoked driver has sent ahead must not go on reaching a slow service."""

import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from faults.kit.fleets import NATS, Dispatcher
from rig import gateway
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet
from rig.nats import Nats
from rig.process import HOMING, Process

REQUEST = (
    b"DELETE /parcel HTTP/1.1\r\nHost: api\r\nCookie: " + b"x" * 2000 + b"\r\n\r\n"
)


@case()
def revoked_drivers_requests_go_on(control: bool) -> None:
    """A driver has sent 1,000 requests on a stream that is still open, to a service that does 20 a second, and is
    then revoked. The control has sent 20."""
    done: list[float] = []
    ended = threading.Event()
    service = socket.socket()
    service.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    service.bind(("127.0.0.1", 8080))
    service.listen()

    def work() -> None:
        link = service.accept()[0]
        try:
            for line in link.makefile("rb", 2048):
                if line.lower().startswith(b"homing-driver: ann"):
                    done.append(time.monotonic())
                    time.sleep(0.05)
                    link.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")
        except OSError as error:
            say("the service:", error)
        ended.set()

    threading.Thread(target=work, daemon=True).start()
    Nats().start()
    settings = [
        'services.api="http://127.0.0.1:8080?identity=plain"',
        f'dispatch.nats="{NATS}"',
    ]
    fleet, dispatcher = Fleet().start(1, 1, PUBLIC, HOMING, settings), Dispatcher()
    Path("token").write_text(fleet.token())
    words = "--listen", gateway.LOCAL, "--service", "api", "--token-file", "token"
    process = Process("connect", HOMING, "connect", PUBLIC, "--ca", fleet.ca, *words)
    need(process.line(30), "it did not start")
    client = socket.create_connection(("127.0.0.1", 8000))

    def send() -> None:
        with suppress(OSError):
            client.sendall(REQUEST * (20 if control else 1000))

    threading.Thread(target=send, daemon=True).start()
    need(until(lambda: len(done) >= 20, 20), "the service gets no requests")

    dispatcher.revoke("ann")
    revoked = time.monotonic()
    ended.wait(20)
    late = [it - revoked for it in done if it > revoked + 2]
    expect(
        not late,
        f"the service got {len(late)} requests as ann over 2 s after `revoked`, "
        f"the last after {max(late, default=0):.0f} s",
    )
