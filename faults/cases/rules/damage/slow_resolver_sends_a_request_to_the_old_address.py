"""A service moves by DNS, and another server takes its address. The resolver is right, but slow."""

import socket
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from faults.kit.gateways import as_driver, connect
from rig import config, network
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, sh
from rig.slow_link import background

OLD, NEW = "127.0.5.11", "127.0.5.12"


class Resolver:
    address, seconds = OLD, 0.0

    def serve(self) -> None:
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind(("127.0.0.53", 53))
        while True:
            query, asker = server.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            is_a = question[-3] == 1
            head = query[:2] + bytes([0x81, 0x80, 0, 1, 0, is_a, 0, 0, 0, 0])
            record = bytes([0xC0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4])
            answer = head + question + (record + socket.inet_aton(self.address)) * is_a
            threading.Timer(self.seconds, server.sendto, [answer, asker]).start()


class Service(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("reached", self.connection.getsockname()[0])
        self.send_header("content-length", "0")
        self.end_headers()


def reached() -> str | None:
    """The first address that answers. After a stall the gateway may answer instead."""
    for _ in range(5):
        client = HTTPConnection("127.0.0.1", 8000, timeout=60)
        client.request("GET", "/")
        if address := client.getresponse().getheader("reached"):
            return address
    return None


@case()
def slow_resolver_sends_a_request_to_the_old_address(control: bool) -> None:
    """In the control it answers at once."""
    network.resolve("")
    Path("nsswitch.conf").write_text("passwd: files\nhosts: files dns\n")
    Path("resolv.conf").write_text("nameserver 127.0.0.53\n")
    sh("mount --bind resolv.conf /etc/resolv.conf")
    background((resolver := Resolver()).serve)
    for address in OLD, NEW:
        background(ThreadingHTTPServer((address, 8081), Service).serve_forever)
    fleet = Fleet()
    config.put(fleet.config, "services.api", "http://orders.test:8081?identity=plain")
    fleet.start(1, 1, PUBLIC, HOMING)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    need(reached() == OLD, "the service does not answer")

    resolver.address, resolver.seconds = NEW, 0 if control else 1.5
    answerer = reached()
    expect(answerer == NEW, f"after the move, a request reaches {answerer}")
