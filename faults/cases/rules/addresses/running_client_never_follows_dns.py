"""A service moves to another address by DNS, its old address goes to another service, and it is then deployed."""

import socket

from faults.kit.fleets import reload
from faults.kit.pools import A, B, PlainFleet, naming
from rig import config, network
from rig.case import case, expect, need, until
from rig.fleet import drain, wait_ready


@case()
def running_client_never_follows_dns(control: bool) -> None:
    """In the control the old address stays unused."""
    first, second = naming("first"), naming("second")
    fleet = PlainFleet("tcp", first, balancers=1)
    config.put(fleet.config, "backend.serves", [A, B])
    config.put(fleet.config, "backend.drain", "3s")
    old = fleet.node("backend", "10.9.2.1:5000")
    wait_ready(fleet.balancer(1), old)
    network.resolve("192.0.2.1 fleet.test")
    # A stall can make one of them look the name up again.
    tunnels = []
    for _ in range(5):
        with fleet.connect("fleet.test:4433")[1] as link:
            need(link.recv(100) == b"first", "the service is not reached")
            tunnels.append(link.getpeername())

    network.resolve("192.0.2.2 fleet.test")
    config.put(fleet.config, "backend.serves", [B])
    need(reload(old), "the reload is refused")
    if not control:
        wait_ready(fleet.backend(2, second, A))
        need(until(lambda: fleet.greeting(A) == "second", 30), "A is not taken over")

    wait_ready(fleet.backend(3, first, B))
    drain(old)
    for local in tunnels:
        heard = socket.create_connection(local, 60).recv(100)
        expect(heard == b"first", f"after a deploy, a tunnel leads to {heard!r}")
