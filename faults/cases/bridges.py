"""A fault at a bridge, or behind one, costs a phone with no UDP only a move.

The load balancer is HAProxy with the manual's settings. The control has no fault.
"""

import itertools
import json
import random
import re
import shutil
import signal
import socket
import ssl
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from rig import depot, gateway
from rig.case import case, expect, expect_soon, need, until
from rig.fleet import Fleet, Node, addresses, setting, wait_ready
from rig.network import Device, cut, listens
from rig.process import HOMING, ROOT, Process, run
from rig.up import Up

PUBLIC_IP, PHONE_IP = "192.0.2.1", "10.1.0.2"
SYN_BYTES = 60


def start_haproxy(bridges: list[Node]) -> None:
    recipe = (
        (ROOT / "docs/bridges.md").read_text().split("```haproxy")[1].split("```")[0]
    )
    recipe = recipe.replace("bind :", f"bind {PUBLIC_IP}:")
    for it in bridges:
        recipe = re.sub(
            r"10\.0\.4\.\d:443", f"{it.ip}:443 port {it.admin}", recipe, count=1
        )
    Path("haproxy.cfg").write_text(recipe)
    Process("haproxy", "haproxy", "-n", 100, "-f", "haproxy.cfg")
    need(until(lambda: listens(PUBLIC_IP, 443), 30), "HAProxy did not start")


class Site:
    """One connection through `homing connect` to a service that echoes. It would not outlive its session."""

    def __init__(self) -> None:
        self.clients: list[bytes] = []
        clients = self.clients

        class Service(gateway.Echo):
            def setup(self) -> None:
                clients.append(self.request.recv(16, socket.MSG_WAITALL))
                length = int.from_bytes(clients[-1][14:])
                clients[-1] = self.request.recv(length, socket.MSG_WAITALL)[:4]

        self.device, self.fleet = Device("wifi"), Fleet(2)
        run("ip", "address", "add", PUBLIC_IP, "dev", "lo")
        forward = f"forward.to={gateway.serve(Service)}", "forward.proxy_protocol=true"
        self.fleet.start(2, 1, program=HOMING, settings=forward)
        for _ in range(2):
            self.fleet.bridge(
                *setting('bridge.proxy_protocol_from=["127.0.0.0/8"]')
            ).start()
        wait_ready(*self.fleet.bridges)
        start_haproxy(self.fleet.bridges)
        depot.block_udp("wifi")
        gateway.connect(self.fleet.home, f"{PUBLIC_IP}:443", self.device.enter)
        self.connection = self.device.dial(gateway.LOCAL)

    def carrier(self, nodes: list[Node], metric: str = "homing_bridge_bytes") -> Node:
        return max(nodes, key=lambda it: it.metric(metric))

    def transfer_through(self, fault: Callable[[], object], control: bool) -> None:
        """The link is slow until the fault is over, so that it comes in the middle of the transfer."""
        file, echoed = random.Random(1).randbytes(40_000_000), bytearray()
        self.device.sh(
            "tc qdisc add dev wifi root tbf rate 5mbit burst 32k latency 50ms"
        )

        def read() -> None:
            while data := self.connection.recv(65536):
                echoed.extend(data)

        self.connection.settimeout(None)
        for job in read, lambda: self.connection.sendall(file):
            threading.Thread(target=job, daemon=True).start()
        expect_soon(lambda: len(echoed) > 500_000, "the transfer's start")
        if not control:
            fault()
        goal = len(echoed) + 1_000_000
        need(goal < len(file), "the transfer ended before the fault did")
        expect_soon(lambda: len(echoed) > goal, "the transfer to go on")
        self.device.sh("tc qdisc del dev wifi root")
        expect_soon(lambda: len(echoed) >= len(file), "the transfer's end")
        expect(echoed == file, "other bytes came back")
        seen = list(map(socket.inet_ntoa, self.clients))
        expect(seen == [PHONE_IP], f"the service's clients were {seen}")


@case()
def a_killed_bridge_costs_only_a_move(control: bool) -> None:
    site = Site()
    site.transfer_through(lambda: site.carrier(site.fleet.bridges).kill(), control)


@case()
def a_session_outlasts_the_loss_of_every_bridge(control: bool) -> None:
    """Meanwhile the load balancer accepts each connection, and closes it during the TLS handshake."""
    site = Site()

    def fault() -> None:
        for bridge in site.fleet.bridges:
            bridge.kill()
        dials = depot.Meter("wifi", "tcp tcp flags syn")
        expect_soon(lambda: dials.bytes() >= 6 * SYN_BYTES, "the phone to dial on")
        for bridge in site.fleet.bridges:
            bridge.start()

    site.transfer_through(fault, control)


@case()
def a_paused_bridge_costs_only_a_move(control: bool) -> None:
    """It wakes after the move, and passes on all that it was sent."""
    site = Site()

    def fault() -> None:
        paused = site.carrier(site.fleet.bridges)
        (other,) = set(site.fleet.bridges) - {paused}
        paused.pause()
        expect_soon(lambda: other.metric("homing_bridge_bytes") > 1e6, "the move")
        paused.resume()

    site.transfer_through(fault, control)


@case()
def a_quiet_phone_soon_leaves_a_paused_bridge(control: bool) -> None:
    """It would notice by itself only at its keep-alive, after 20 s."""
    site = Site()
    site.connection.sendall(b"1")
    need(site.connection.recv(1) == b"1", "there is no echo")
    paused = site.carrier(site.fleet.bridges)
    (other,) = set(site.fleet.bridges) - {paused}
    before = other.metric("homing_bridge_opened")
    paused.kill() if control else paused.pause()
    has_moved = until(lambda: other.metric("homing_bridge_opened") > before, 15)
    expect(has_moved, "the phone stays on the paused bridge")


@case()
def a_bridge_that_is_cut_off_costs_only_a_move(control: bool) -> None:
    site = Site()
    bridges, balancers = site.fleet.bridges, addresses(site.fleet.balancers)
    site.transfer_through(lambda: cut([site.carrier(bridges).ip], balancers), control)


@case()
def a_drained_bridge_is_left_before_it_stops(control: bool) -> None:
    site = Site()

    def fault() -> None:
        bridge = site.carrier(site.fleet.bridges)
        site.fleet.homing("drain", f"{bridge.ip}:{site.fleet.port}")
        expect_soon(lambda: bridge.grade() == "draining", "/ready to fail")
        has_exited = until(lambda: not bridge.process.is_running(), 28)
        expect(has_exited, "the phone stays until the drain's 30 s are up")
        expect(
            bridge.ip not in site.fleet.homing("status").stdout, "it is still listed"
        )

    site.transfer_through(fault, control)


@case()
def a_balancer_that_stalls_behind_a_bridge_is_got_round(control: bool) -> None:
    site, forwarded = Site(), "homing_forwarded_bytes"
    site.transfer_through(
        lambda: site.carrier(site.fleet.balancers, forwarded).pause(), control
    )


@case()
def a_phone_on_a_bridge_hears_of_its_backends_death(control: bool) -> None:
    """There is no other backend, so only a reset ends the session within its idle timeout."""
    site = Site()
    site.connection.sendall(b"1")
    need(site.connection.recv(1) == b"1", "there is no echo")
    if not control:
        site.fleet.backends[0].kill()
    site.connection.sendall(b"2")
    try:
        expect(
            site.connection.recv(1) == b"2" and control,
            "the connection ends as if all were well",
        )
    except OSError as error:
        expect(
            isinstance(error, ConnectionResetError), f"the phone is not told: {error}"
        )


@case()
def a_bridge_reloads_its_certificate(control: bool) -> None:
    fleet, renewed = Fleet(), Fleet(name="renewed")
    bridge = fleet.bridge().start()
    chain = (renewed.home / "server.pem").read_bytes() + renewed.ca.read_bytes()
    (bridge.folder / "server.pem").write_bytes(chain)
    bridge.signal(signal.SIGHUP)
    expect_soon(lambda: "is not the key of" in bridge.process.log(), "the refusal")
    for root in fleet.ca, renewed.ca:
        tls = ssl.create_default_context(cafile=root)
        tls.wrap_socket(
            socket.create_connection((bridge.ip, 443)), server_hostname="localhost"
        ).close()
        shutil.copy(renewed.home / "server.key", bridge.folder)
        bridge.signal(signal.SIGHUP)
        expect_soon(lambda: "reloaded" in bridge.process.log(), "the reload")


@case()
def up_serves_udp_though_its_tcp_port_is_taken(control: bool) -> None:
    with socket.create_server(("127.0.0.1", 4432 if control else 4433)):
        fleet = Up("--listen=127.0.0.1:4433", "--threads=1")
    nodes = json.loads((fleet.home / "fleet.json").read_text())["nodes"]
    expect((nodes[-1]["role"] == "bridge") == control, f"the nodes are {nodes}")
    expect(control or "running no bridge" in fleet.process.log(), "nothing is said")


def flood(bridge: Node, root: Path) -> None:
    """Sends small junk on many connections. A backend answers a packet of an unknown version, which keeps them open."""
    request = (
        b"GET /homing HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key: a\r\n"
        b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: homing.1\r\n\r\n"
    )
    junk = b"".join(
        b"\x82\xa8\0\0\0\0\x40\x10" + random.randbytes(38) for _ in range(5000)
    )
    tls = ssl.create_default_context(cafile=root)

    def send() -> None:
        while True:
            with (
                suppress(OSError),
                tls.wrap_socket(
                    socket.create_connection((bridge.ip, 443), 0.3),
                    server_hostname="localhost",
                ) as link,
            ):
                link.sendall(request)
                link.recv(999)
                for first in itertools.chain([b""], itertools.repeat(junk)):
                    question = b"\xc0\x0a\x0a\x0a\x0a\x08" + random.randbytes(8)
                    link.sendall(
                        first
                        + b"\x82\xfe\x04\xb0\0\0\0\0"
                        + question.ljust(1200, b"\0")
                    )
                    link.recv(999)

    for _ in range(100):
        threading.Thread(target=send, daemon=True).start()


@case(alone=True)
def a_flood_through_a_bridge_is_shed(control: bool) -> None:
    """It comes to the balancer's tunnel socket, where it could crowd out heartbeats and every phone's replies."""
    run("ip", "link", "set", "lo", "gso_max_segs", 64)
    forward = f"forward.to={gateway.serve(gateway.Echo)}"
    fleet = Fleet().start(1, 1, program=HOMING, settings=[forward])
    bridge, balancer = fleet.bridge(), fleet.balancers[0]
    bridge.set_option("--threads", 4)
    wait_ready(bridge.start())
    gateway.connect(fleet.home, "127.0.9.1:4433")
    host, port = gateway.LOCAL.split(":")
    connection = socket.create_connection((host, int(port)), 60)
    if not control:
        flood(bridge, fleet.ca)
        expect_soon(lambda: balancer.metric("homing_shed_"), "the balancer to shed")
    for _ in range(100):
        connection.sendall(b"1")
        expect(connection.recv(1) == b"1", "a phone on UDP has lost its session")
