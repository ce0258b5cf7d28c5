import socket
import time
from pathlib import Path

from faults.kit.app_jwts import Login
from faults.kit.leaves import serve
from faults.kit.nat64 import echo
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process


@case()
def connect_cannot_use_a_jwts_claim(control: bool) -> None:
    """The fleet names drivers by the claim `email`. In the control `sub` has the same value."""
    login, service = Login(), f'services.api="tcp://{gateway.serve(gateway.Echo)}"'
    fleet = serve(Fleet(), *login.settings, 'courier.jwt.claim="email"', service)
    Path("token").write_text(
        login.sign(
            email="ann@pelican.test", sub="ann@pelican.test" if control else "4711"
        )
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
    works = echo(socket.create_connection(("127.0.0.1", 8000)), 15)
    time.sleep(1)
    expect(works, f"a good token gets: {process.log().split('error=')[-1].strip()}")
