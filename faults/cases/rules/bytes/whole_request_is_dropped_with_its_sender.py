import socket
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from faults.kit.leaves import serve
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process

BODY = 150_000


@case()
def whole_request_is_dropped_with_its_sender(control: bool) -> None:
    """A whole POST waits for a busy `http://` service when its sender stops. In the control the client has half-closed."""
    play(control, 0.5)


@case()
def whole_request_waits_for_a_busy_service(control: bool) -> None:
    """The same, with a service that stays busy for longer than a plain reset waits."""
    play(control, 4)


@case()
def whole_request_is_dropped_at_a_tokens_expiry(control: bool) -> None:
    """The same, but the backend closes the session, since its token has expired."""
    play(control, 2, expires=True)


def play(control: bool, busy_s: float, expires: bool = False) -> None:
    service = socket.create_server(("127.0.0.1", 8080))
    fleet = serve(Fleet(), 'services.api="http://127.0.0.1:8080?identity=plain"')
    Path("token").write_text(
        fleet.homing("token", "ann", "--valid", "8s" if expires else "1h").stdout
    )
    words = (
        "--ca",
        fleet.ca,
        "--listen",
        gateway.LOCAL,
        "--service",
        "api",
        "--token-file",
        "token",
    )
    process = Process("connect", HOMING, "connect", PUBLIC, *words)
    need(process.line(30), "it did not start")
    client = socket.create_connection(("127.0.0.1", 8000))
    client.sendall(
        f"POST /scan HTTP/1.1\r\nHost: api\r\nContent-Length: {BODY}\r\n\r\n".encode()
        + b"x" * BODY
    )
    if control:
        client.shutdown(socket.SHUT_WR)
    forwarded = partial(fleet.balancers[0].metric, "homing_forwarded_bytes")
    need(until(lambda: forwarded() > BODY, 30), "the request has not arrived")
    time.sleep(1)
    if expires:
        client.settimeout(60)
        with suppress(ConnectionError):
            client.recv(1)
    else:
        process.child.terminate()
        process.child.wait(10)
    time.sleep(busy_s)
    link, got, end = service.accept()[0], b"", "its end"
    link.settimeout(5)
    try:
        while data := link.recv(65536):
            got += data
    except OSError as error:
        end = str(error)
    size = len(got.partition(b"\r\n\r\n")[2])
    expect(size == BODY, f"the service gets {size} of {BODY} bytes, and then {end}")
