"""After `revoked`, the HTTP/3 gateway goes on passing the driver's request to the service."""

import socket
import time
from pathlib import Path

from faults.kit.fleets import NATS, Dispatcher
from faults.kit.gateways import certify, connect, dial
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.nats import Nats
from rig.process import HOMING, Process

SIZE = 150_000


@case()
def revoked_drivers_http3_upload_goes_on(control: bool) -> None:
    """The service is busy, and reads the request only 3 s after `revoked`. The control sends it by TCP forwarding."""
    Nats().start()
    server = socket.socket()
    # What its own kernel has taken is beyond the gateway's reach.
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    server.bind(("127.0.0.1", 8081))
    server.listen()
    server.settimeout(30)
    settings = [f'{it}.to="127.0.0.1:8081"' for it in ("forward", "http3")]
    settings.append("http3.identity=plain")
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [*settings, f'dispatch.nats="{NATS}"'])
    files = certify(fleet, "van-7")
    Path("body").write_bytes(b"~" * SIZE)
    if control:
        connect(fleet, 8000, *files)
        client = dial(8000)
        client.sendall(b"~" * SIZE)
        client.shutdown(socket.SHUT_WR)
    else:
        target = *PUBLIC.split(":"), "https://localhost/pay"
        Process("http3", "gtlsclient", "-q", *files, "-mPOST", "-dbody", *target)
    link = server.accept()[0]
    link.settimeout(10)
    time.sleep(3)
    Dispatcher().revoke("van-7")
    time.sleep(3)
    got = b""
    try:
        while got.count(b"~") < SIZE and (more := link.recv(65536)):
            got += more
    except ConnectionResetError:
        pass
    expect(
        got.count(b"~") < SIZE,
        f"3 s after `revoked` the service got all {SIZE} bytes; with `client-cert`: {b'client-cert' in got}",
    )
