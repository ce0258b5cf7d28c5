import socket
import time

from faults.kit.delay import Delay
from faults.kit.peers import CELL, WIFI, Peer
from rig.case import case, expect, need, say
from rig.fleet import Fleet
from rig.process import HOMING, sh

RTT = 0.6
PUBLIC = "127.0.5.1"


@case()
def move_waits_on_the_last_networks_address(control: bool) -> None:
    """A depot's network names the fleet's private address, and cannot reach its public one, except in the control."""
    move("10.0.0.1", control)


@case()
def move_waits_on_the_last_networks_public_address(control: bool) -> None:
    """The same, but the depot's address is a public one too."""
    move("192.0.2.1", control)


def move(depots: str, control: bool) -> None:
    service = socket.create_server(("127.0.0.1", 7000))
    settings = ["forward.to=127.0.0.1:7000", "forward.anonymous=true"]
    fleet = Fleet().start(1, 1, program=HOMING, settings=settings)
    sh(f"ip address add {depots} dev lo")
    public, _ = (Delay((ip, 443), ("127.0.9.1", 4433), RTT) for ip in (PUBLIC, depots))
    public.dead = set() if control else {WIFI}
    app = Peer("client", "fleet.test:443", fleet.ca, enter=["env", "ALPN=homing/tcp"])
    app.do(f"network {CELL} 5 {PUBLIC}", f"use {CELL}")
    app.do("session", "open_bi", "write hello")
    link = service.accept()[0]
    link.settimeout(30)
    need(link.recv(9) == b"hello", "the stream is wrong")
    time.sleep(5)
    began = time.monotonic()
    app.do(
        f"network {WIFI} 150 {depots}",
        f"use {WIFI}",
        f"path_lost {CELL}",
        "write moved",
    )
    need(link.recv(9) == b"moved", "the stream is wrong")
    took = time.monotonic() - began
    say(f"the data took {took:.2f} s")
    expect(
        took < RTT + 0.2, f"after a move, data took {took:.2f} s, where P8 allows 0.8"
    )
