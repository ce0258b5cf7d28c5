"""Stock clients are served wherever in their handshake a NAT rebinds, and no address is flooded."""

import os
import select
import socket
import threading
from pathlib import Path

from rig import gateway
from rig.case import case, expect, say, until
from rig.fleet import Fleet
from rig.process import run
from rig.stock import Stock, public
from rig.up import Up

POINTS = range(1, 7)


class Nat(threading.Thread):
    """After `point` datagrams from its client it takes a new port, or a new IP address too.

    What comes to the old one is lost. If it `is_deaf`, so is what comes to the new one.
    """

    def __init__(
        self, fleet: tuple[str, int], point: int, host: int, is_deaf: bool = False
    ) -> None:
        super().__init__(daemon=True)
        self.fleet, self.point, self.is_deaf = fleet, point, is_deaf
        self.inside, self.old, self.new = (
            socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(3)
        )
        self.inside.bind(("127.0.0.1", 0))
        self.old.bind(("127.0.8.1", 0))
        self.new.bind((f"127.0.8.{host}", 0))
        self.address: tuple[str, int] = self.inside.getsockname()
        # The bytes from and to the new address, and the most that the second has been of the first.
        self.paid, self.drawn, self.ratio = 0, 0, 0.0
        self.start()

    def run(self) -> None:
        client, count = ("", 0), 0
        while True:
            for ready in select.select([self.new, self.old, self.inside], [], [])[0]:
                data, source = ready.recvfrom(2048)
                has_rebound = count >= self.point
                if ready is self.inside:
                    client, count = source, count + 1
                    self.paid += len(data) * has_rebound
                    (self.new if has_rebound else self.old).sendto(data, self.fleet)
                elif ready is self.new:
                    self.drawn += len(data)
                    self.ratio = max(self.ratio, self.drawn / self.paid)
                    if not self.is_deaf:
                        self.inside.sendto(data, client)
                elif not has_rebound:
                    self.inside.sendto(data, client)


class Echo(gateway.Web):
    def do_POST(self) -> None:
        self.reply(self.rfile.read(int(self.headers["Content-Length"])))


def points(control: bool) -> list[tuple[int, int]]:
    return [(point + 10**6 * control, host) for point in POINTS for host in (1, 2)]


@case()
def rebinding_at_some_point_strands_aioquic(control: bool) -> None:
    """The control's NAT never rebinds."""
    fleet = Fleet().start(1, 1)
    # A second record would rescue a phone whose echo went only to its old address.
    Stock.speaks_again = False
    phones = {it: Stock(fleet, Nat(public(1), *it).address) for it in points(control)}
    until(lambda: all(it.echoes >= 6 for it in phones.values()), 10)
    stranded = [at for at, phone in phones.items() if phone.echoes < 6]
    expect(not stranded, f"it is not served after a rebinding at {stranded}")


@case()
def rebinding_at_some_point_strands_ngtcp2(control: bool) -> None:
    """The control's NAT never rebinds."""
    fleet = Up("--threads=1", "--http3", gateway.serve(Echo))
    host, port = fleet.public.split(":")
    body = os.urandom(50_000)
    Path("body").write_bytes(body)
    stranded = []
    for number, at in enumerate(points(control)):
        Path(str(number)).mkdir()
        nat, got = Nat((host, int(port)), *at), Path(f"{number}/echo")
        client = "timeout", "8", "gtlsclient", "-q", "--exit-on-all-streams-close"
        target = nat.address[0], str(nat.address[1]), "https://localhost/echo"
        run(*client, f"--download={number}", "-mPOST", "-dbody", *target, check=False)
        if not got.exists() or got.read_bytes() != body:
            stranded.append(at)
    expect(not stranded, f"it is not served after a rebinding at {stranded}")


@case()
def rebinding_in_a_handshake_amplifies(control: bool) -> None:
    """The new address never answers, like a forger's victim. The control's first address is that one."""
    fleet = Fleet().start(1, 1)
    nats = [Nat(public(1), 0 if control else it, 2, is_deaf=True) for it in POINTS]
    for nat in nats:
        Stock(fleet, nat.address)
    until(lambda: any(it.ratio > 3 for it in nats), 6)
    say(f"bytes from and to each: {[(it.paid, it.drawn) for it in nats]}")
    expect(all(it.drawn for it in nats), "a new address drew nothing")
    worst = max(it.ratio for it in nats)
    expect(worst <= 3, f"an unvalidated address got {worst:.2f} times its bytes")
