"""After a reload of `forward.to`, a connected client's new connections still go to the old service."""

import signal
import socketserver
import time

from faults.kit.gateways import certify, connect, dial
from rig import config, gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


def service(name: bytes) -> str:
    class Greeter(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            self.request.sendall(name)

    return gateway.serve(Greeter)


def reached(port: int) -> bytes:
    try:
        with dial(port) as link:
            return link.recv(9)
    except ConnectionError:
        return b""


@case()
def reload_misses_connected_gateway_clients(control: bool) -> None:
    """The client made one connection before the reload, which has ended. In the control it made none."""
    fleet = Fleet()
    config.put(fleet.config, "forward.to", service(b"old"))
    (backend,) = fleet.start(1, 1, PUBLIC, HOMING).backends
    connect(fleet, 8000, *certify(fleet, "van-7"))
    need(control or reached(8000) == b"old", "there is no tunnel")
    config.put(backend.config, "forward.to", service(b"new"))
    backend.signal(signal.SIGHUP)
    need(until(lambda: "reloaded" in backend.process.log(), 30), "there is no reload")
    connect(fleet, 8001, *certify(fleet, "van-8"))
    need(reached(8001) == b"new", "the reload changed nothing")
    time.sleep(45)
    got = [reached(8000) for _ in range(10)]
    need(any(got), "the client reaches no service")
    stale = got.count(b"old")
    expect(
        not stale,
        f"45 s after the reload, {stale} of 10 new connections reach the old service",
    )
