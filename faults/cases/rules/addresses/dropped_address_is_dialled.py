"""A service has moved by DNS, whose resolver answers at once, and its old address is another service's."""

import contextlib
import socket

from faults.kit.fleets import reload
from faults.kit.pools import FILES, A, B, PlainFleet, naming
from rig import config, network
from rig.case import case, expect, given, need, until
from rig.fleet import wait_ready
from rig.process import HOMING, Process


def greeting(port: int) -> bytes:
    with (
        contextlib.suppress(OSError),
        socket.create_connection(("127.0.0.1", port), 60) as link,
    ):
        return link.recv(100)
    return b""


def play(control: bool, crashes: bool) -> None:
    fleet = PlainFleet("tcp", naming("first"), balancers=1)
    config.put(fleet.config, "backend.serves", [A, B])
    old = fleet.node("backend", "10.9.2.1:5000")
    wait_ready(fleet.balancer(1), old)
    network.resolve("192.0.2.1 fleet.test")
    files = [f"--{it}={fleet.home / name}" for it, name in FILES.items()]
    # A stall can make one of them look the name up again.
    ports = []
    for _ in range(4):
        words = "connect", "fleet.test:4433", "--name=localhost"
        tunnel = Process("connect", HOMING, *words, *files)
        ports.append(int(given(tunnel.line(60)).split()[1].split(":")[1]))
        need(not crashes or greeting(ports[-1]) == b"first", "no service is reached")
    need(until(lambda: fleet.greeting(A) == "first", 30), "A is not served")

    network.resolve("192.0.2.2 fleet.test")
    config.put(fleet.config, "backend.serves", [B])
    need(reload(old), "the reload is refused")
    if not control:
        wait_ready(fleet.backend(2, naming("second"), A))
        need(until(lambda: fleet.greeting(A) == "second", 30), "A is not taken over")
    if crashes:
        old.kill()
    strays = until(lambda: b"second" in map(greeting, ports), 5 if control else 40, 1)
    expect(not strays, "a tunnel leads to the other service")


@case()
def first_session_goes_to_a_dropped_address(control: bool) -> None:
    """The tunnels are first used after the move. In the control the old address stays unused."""
    play(control, crashes=False)


@case()
def outage_sends_a_client_to_a_dropped_address(control: bool) -> None:
    """The service's only backend crashes. In the control the old address stays unused."""
    play(control, crashes=True)
