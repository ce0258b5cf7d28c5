"""The tunnel's header must stop no datagram that a phone's own path has carried."""

import os
import re
import select
import socket
import ssl
import threading
from pathlib import Path

from aioquic.quic import events

from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import Fleet, Node, wait_ready
from rig.process import run, sh
from rig.stock import Stock, public
from rig.up import Up


class Large(Stock):
    """It fills each datagram to `size` from its first flight on, whatever its server has asked for."""

    size = 1472

    def run(self) -> None:
        self.quic._max_datagram_size = self.size
        super().run()

    def handle(self, event: events.QuicEvent, now: float) -> None:
        super().handle(event, now)
        if isinstance(event, events.HandshakeCompleted):
            self.awaited = os.urandom(200_000)
            self.quic.send_stream_data(0, self.awaited)


class Upload(gateway.Web):
    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.reply(body)


def expect_echo(balancer: str, backend: str, network: str, mtu: int) -> None:
    """The routes between the two nodes carry `mtu` bytes, and the phone's carries 1,500."""
    ends = [f"[{it}]" if ":" in it else it for it in (balancer, backend)]
    for ip in balancer, backend:
        family, flags = ("-6", "nodad") if ":" in ip else ("-4", "")
        sh(f"ip address add {ip} dev lo {flags}")
        need(until(lambda: ip in sh("ip route show table all"), 5), "it has no route")  # noqa: B023
        sh(f"ip {family} route del local {ip} table local")
        sh(f"ip {family} route add local {ip} dev lo table local mtu lock {mtu}")
    fleet = Fleet(seeds=[f"{ends[0]}:4434"], network=network)
    fleet.balancer().set_option("--tunnel", f"{ends[0]}:4434")
    fleet.backend().set_option("--tunnel", f"{ends[1]}:5000")
    wait_ready(*[it.start() for it in fleet.nodes])
    phone = Large(fleet, public(1))
    expect(until(lambda: phone.connected, 5), f"no handshake at an MTU of {mtu}")
    expect(until(lambda: phone.echoes, 10), f"no upload at an MTU of {mtu}")
    for node in fleet.nodes:
        node.process.kill()


@case()
def large_datagrams_never_reach_a_backend(control: bool) -> None:
    """The fleet's network has the usual MTU. The control sends 1,400 bytes."""
    Large.size = 1400 if control else 1472
    expect_echo("10.9.0.1", "10.9.1.1", "10.9.1.0/24", 1500)


@case()
def large_datagrams_never_cross_an_overlay(control: bool) -> None:
    """Its MTU is too small even for a tunnelled Initial. The control's is 1,500, and it sends 1,400 bytes."""
    Large.size = 1400 if control else 1472
    expect_echo("10.9.0.1", "10.9.1.1", "10.9.1.0/24", 1500 if control else 1200)


@case()
def large_datagrams_never_cross_an_ipv6_overlay(control: bool) -> None:
    """The same in IPv6."""
    Large.size = 1400 if control else 1472
    expect_echo("fd09::1", "fd09:1::1", "fd09:1::/64", 1500 if control else 1280)


@case()
def stock_clients_probes_make_the_tunnel_fragment(control: bool) -> None:
    """ngtcp2 looks for the largest size that passes, where every link has an MTU of 1,450. The control's is 1,500."""
    sh(f"ip link set lo mtu {1500 if control else 1450}")
    fleet = Up("--threads=1", "--http3", gateway.serve(Upload))
    Path("got").mkdir()
    Path("body").write_bytes(os.urandom(2_000_000))
    client = "timeout", "20", "gtlsclient", "-q", "--exit-on-all-streams-close"
    target = *fleet.public.split(":"), "https://localhost/echo"
    run(*client, "--download=got", "-mPOST", "-dbody", *target)
    need(Path("got/echo").read_bytes() == Path("body").read_bytes(), "it is not served")
    names, counts = re.findall(r"^Ip: (.*)", sh("cat /proc/net/snmp"), re.MULTILINE)
    split = dict(zip(names.split(), counts.split(), strict=True))["FragOKs"]
    expect(split == "0", f"{split} datagrams went in fragments")


def carry_by(bridge: Node, root: Path, near: socket.socket) -> None:
    """Passes the datagrams of one client through a WebSocket, in both directions."""
    link = ssl.create_default_context(cafile=root).wrap_socket(
        socket.create_connection((bridge.ip, 443)), server_hostname="localhost"
    )
    link.sendall(
        b"GET /homing HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key: a\r\n"
        b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: homing.1\r\n\r\n"
    )
    link.recv(999)

    def read(count: int) -> bytes:
        data = b""
        while len(data) < count:
            data += (more := link.recv(count - len(data)))
            need(more, "the bridge closed its connection")
        return data

    while True:
        ready = [link] if link.pending() else select.select([near, link], [], [])[0]
        if near in ready:
            data, client = near.recvfrom(2048)
            is_short = len(data) < 126
            size = bytes([128 + len(data)]) if is_short else b"\xfe"
            size += b"" if is_short else len(data).to_bytes(2)
            link.sendall(b"\x82" + size + bytes(4) + data)
        if link in ready:
            length = read(2)[1]
            length = int.from_bytes(read(2)) if length == 126 else length
            near.sendto(read(length), client)


@case()
def large_datagrams_never_cross_a_bridge(control: bool) -> None:
    """Every link has an MTU of 1,500, which the tunnel's header exceeds. The control sends 1,400 bytes."""
    sh("ip link set lo mtu 1500")
    Large.size = 1400 if control else 1472
    fleet = Fleet().start(1, 1)
    wait_ready(bridge := fleet.bridge().start())
    near = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    near.bind(("127.0.0.1", 0))
    carried = bridge, fleet.ca, near
    threading.Thread(target=carry_by, args=carried, daemon=True).start()
    phone = Large(fleet, near.getsockname())
    expect(until(lambda: phone.connected, 5), "no handshake")
    expect(until(lambda: phone.echoes, 10), "no upload")
