"""Clients with default settings get out of a company's network, and past a Wi-Fi that fails.

An obstacle stays until the work is done, so a client that only waits fails. The control has no obstacle.
"""

import random
import socket
import socketserver
import struct
import threading
from pathlib import Path

from rig import depot, gateway
from rig.case import case, expect, expect_soon, need, say, until
from rig.depot import Meter, Nginx, Squid
from rig.nats import Nats
from rig.network import Device, drop, resolve
from rig.process import Probe, Process
from rig.up import Up

NAME, PUBLIC_IP = "fleet.test", "192.0.2.1"
HOSTS = f"{PUBLIC_IP} {NAME}"
IPV4, SYN, SO_TIMESTAMP = 0x800, 2, 29


class Depot:
    def __init__(
        self, *links: str, service: type[socketserver.BaseRequestHandler] = gateway.Echo
    ) -> None:
        resolve(HOSTS)
        self.device = Device("wifi", *links)
        # A firewall then sees each datagram by itself.
        self.device.sh("ip link set wifi gso_max_segs 1")
        self.enter = [*self.device.enter, "env"]
        # With dispatch, a gateway serves couriers too.
        dispatch = f"--nats={Nats().start().url}"
        self.fleet = Up.at(PUBLIC_IP, f"--forward={gateway.serve(service)}", dispatch)

    def connect(self) -> tuple[Process, socket.socket]:
        process = gateway.connect(self.fleet.home, f"{NAME}:443", self.enter)
        return process, self.device.dial(gateway.LOCAL)

    def courier(self, kind: str = "courier") -> Probe:
        words = f"{NAME}:443", self.fleet.ca, self.fleet.token()
        return Probe(kind, *words, enter=self.enter)

    def deliver(self, courier: Probe, delivery: str, size: int) -> None:
        photo = random.Random(delivery).randbytes(size)
        Path(delivery).write_bytes(photo)
        courier.do(f"send {delivery} {delivery}")
        expect(courier.does("receipt", 60), "there is no receipt in 60 s")
        stored = self.fleet.homing("photos", "read", "ann", delivery)
        expect(stored == photo, "the store has other bytes")

    def serve_both_clients(self) -> None:
        self.deliver(self.courier(), "parcel", 250_000)
        echo(self.connect()[1], 20_000)


def echo(connection: socket.socket, size: int = 100) -> None:
    data = random.randbytes(size)
    try:
        connection.sendall(data)
        expect(connection.makefile("rb").read(size) == data, "the echo is wrong")
    except OSError as error:
        expect(False, f"the connection through `homing connect` fails: {error}")


@case()
def a_firewall_that_drops_udp_is_passed(control: bool) -> None:
    site, by_tcp = Depot(), Meter("wifi", "tcp")
    if not control:
        depot.block_udp("wifi")
    site.serve_both_clients()
    need(control or by_tcp.bytes() > 250_000, "the photo did not go by TCP")


def pass_proxy(control: bool, has_password: bool) -> None:
    """Only the proxy can resolve the fleet's name."""
    site, squid = Depot(), Squid("10.1.0.1", HOSTS, has_password)
    site.enter.append(f"https_proxy={squid.url}")
    if not control:
        squid.enforce("wifi")
        resolve("")
    site.serve_both_clients()


@case()
def an_open_proxy_is_passed(control: bool) -> None:
    pass_proxy(control, has_password=False)


@case()
def a_proxy_with_a_password_is_passed(control: bool) -> None:
    pass_proxy(control, has_password=True)


@case()
def a_proxys_refusal_is_reported_without_the_password(control: bool) -> None:
    site, squid = Depot(), Squid("10.1.0.1", HOSTS, has_password=True)
    site.enter.append(f"HTTPS_PROXY={squid.url.replace(depot.ESCAPED, 'mistyped')}")
    squid.enforce("wifi")
    connect, _connection = site.connect()
    expect_soon(lambda: "a connection was reset" in connect.log(), "the failure")
    expect("answered 407" in connect.log(), f"no cause is named: {connect.log()}")
    expect("mistyped" not in connect.log(), "the password is logged")


@case()
def a_proxy_that_was_left_behind_is_not_needed(control: bool) -> None:
    site = Depot()
    site.enter.append("https_proxy=10.1.0.1:3128")
    if not control:
        drop("tcp dport 3128")
        depot.block_udp("wifi")
    site.serve_both_clients()


def pass_nginx(control: bool, has_own_root: bool) -> None:
    site = Depot()
    nginx = Nginx(site.fleet, has_own_root)
    if has_own_root:
        site.enter.append(f"SSL_CERT_FILE={nginx.root}")
    if not control:
        depot.block_udp("wifi")
        nginx.enforce("wifi")
    site.serve_both_clients()


@case()
def nginx_may_end_tls_before_the_bridge(control: bool) -> None:
    pass_nginx(control, has_own_root=False)


@case()
def a_company_may_inspect_the_outer_tls(control: bool) -> None:
    """Its box speaks TLS 1.2, under a root that only the system trusts."""
    pass_nginx(control, has_own_root=True)


@case()
def the_companys_root_does_not_vouch_for_a_fleet(control: bool) -> None:
    """The system trusts this fleet's root, and the client was given another."""
    site = Depot()
    site.enter.append(f"SSL_CERT_FILE={site.fleet.ca}")
    site.fleet.ca = Nginx(site.fleet, has_own_root=True).root
    depot.block_udp("wifi")
    courier = site.courier()
    expect_soon(
        lambda: "invalid peer certificate" in courier.log(), "the session's refusal"
    )
    expect("Connected" not in courier.log(), "the session trusts the system's root")
    is_frantic = until(lambda: courier.log().count("DialFailed") > 100, 3)
    expect(not is_frantic, "the client dials again without a pause")


@case()
def one_upload_moves_between_udp_and_tcp(control: bool) -> None:
    """Each protocol is blocked in turn. The connection would not outlive its session."""
    received = bytearray()

    class Sink(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            while data := self.request.recv(65536):
                received.extend(data)

    site, file = Depot(service=Sink), random.Random(1).randbytes(30_000_000)
    site.device.sh("tc qdisc add dev wifi root tbf rate 20mbit burst 32k latency 50ms")
    connection = site.connect()[1]
    connection.settimeout(None)
    threading.Thread(target=connection.sendall, args=[file], daemon=True).start()

    def expect_progress(what: str) -> None:
        goal = len(received) + 1_000_000
        expect_soon(lambda: len(received) > goal, f"the upload to go on {what}")

    expect_progress("at first")
    for blocked in ["udp", "tcp", "udp", "tcp"] * (not control):
        mend = drop(f'iifname "to-wifi" meta l4proto {blocked}')
        expect_progress(f"without {blocked}")
        mend()
    site.device.sh("tc qdisc del dev wifi root")
    expect_soon(lambda: len(received) >= len(file), "the upload's end")
    expect(received == file, "the service got other bytes")


@case()
def a_photo_leaves_udp_flows_that_are_cut(control: bool) -> None:
    site, by_tcp = Depot(), Meter("wifi", "tcp")
    if not control:
        depot.cut_flows("wifi", 40)
    site.deliver(site.courier(), "parcel", 2_500_000)
    expect(control or by_tcp.bytes() > 1_250_000, "the photo stays on UDP")


@case()
def a_photo_leaves_udp_that_passes_only_small_packets(control: bool) -> None:
    site = Depot()
    courier, by_tcp = site.courier(), Meter("wifi", "tcp")
    site.deliver(courier, "first", 1000)
    if not control:
        drop('iifname "to-wifi" meta l4proto udp meta length > 600')
    site.deliver(courier, "parcel", 250_000)
    need(control or by_tcp.bytes() > 250_000, "the photo did not go by TCP")


@case()
def a_download_leaves_udp_that_is_policed(control: bool) -> None:
    """By UDP it would take 156 s."""

    class Source(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            self.request.sendall(bytes(2_500_000))

    site, received = Depot(service=Source), list[bytes]()
    if not control:
        depot.police_udp("wifi", 128)
    file = site.connect()[1].makefile("rb")
    threading.Thread(target=lambda: received.append(file.read()), daemon=True).start()
    expect_soon(lambda: received == [bytes(2_500_000)], "the download's end")


@case()
def a_photo_leaves_udp_that_is_policed(control: bool) -> None:
    """By UDP it would take 156 s."""
    site = Depot()
    if not control:
        depot.police_udp("wifi", 128)
    site.deliver(site.courier(), "parcel", 2_500_000)


@case()
def a_restarted_app_remembers_that_udp_was_blocked(control: bool) -> None:
    """Without its memory, it would give UDP 250 ms before its first SYN."""
    site = Depot()
    depot.block_udp("wifi")
    (first := site.courier()).do("ping")
    memory = Path("queue/v1/networks")
    expect_soon(lambda: memory.exists() and memory.read_bytes(), "the folder's record")
    first.kill()
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    tap.bind(("to-wifi", IPV4))
    site.courier().do("ping")
    udp_at = None
    while True:
        packet, [(_, _, stamp)], *_ = tap.recvmsg(40, 64)
        seconds, micros = struct.unpack("ll", stamp)
        at = seconds + micros / 1e6
        if packet[9] == socket.IPPROTO_UDP:
            udp_at = udp_at or at
        if packet[9] == socket.IPPROTO_TCP and packet[33] & SYN:
            break
    say(waited := at - (udp_at or at))
    expect(
        waited < 0.2, f"the second start waits {waited:.2f} s before it dials by TCP"
    )


@case()
def connect_leaves_a_silent_route_for_the_next(control: bool) -> None:
    site = Depot("cell")
    connection = site.connect()[1]
    echo(connection)
    if not control:
        site.device.silence("wifi")
    echo(connection)


@case()
def connect_has_no_standby_beside_a_vpn(control: bool) -> None:
    """Like OpenVPN's, its routes are narrower than the default ones."""
    site, bypasses = Depot("cell", "vpn"), [Meter(it, "udp") for it in ("wifi", "cell")]
    site.device.sh("ip route add 128.0.0.0/1 via 10.3.0.1")
    connection = site.connect()[1]
    echo(connection)
    site.device.silence("vpn")
    connection.sendall(b"lost")
    has_leaked = until(lambda: any(it.bytes() for it in bypasses), 4)
    expect(not has_leaked, "the VPN is bypassed")


@case()
def a_phone_on_battery_wakes_cellular_only_when_wifi_is_poor(control: bool) -> None:
    """On the poor Wi-Fi the photo would take 100 s."""
    site, by_cell = Depot("cell"), Meter("cell", "udp")
    app = site.courier("app")
    app.do(f"up wifi 2 {PUBLIC_IP}", "open", "ping", f"up cell 1 {PUBLIC_IP}")
    expect(not until(by_cell.bytes, 1), "cellular is woken beside a healthy Wi-Fi")
    if not control:
        site.device.sh("tc qdisc add dev wifi root tbf rate 200kbit burst 4k limit 20k")
    site.deliver(app, "parcel", 2_500_000)
