"""Clients with default settings get out of a company's network, and past a Wi-Fi that fails.

An obstacle stays until the work is done, so a client that only waits fails. The control has no obstacle.
"""

import random
import socket
import socketserver
from pathlib import Path

from rig import depot, gateway
from rig.case import case, expect, expect_soon, need, until
from rig.depot import Meter, Nginx, Squid
from rig.nats import Nats
from rig.network import Device, drop, resolve
from rig.process import Probe, Process
from rig.up import Up

NAME, PUBLIC_IP = "fleet.test", "192.0.2.1"
HOSTS = f"{PUBLIC_IP} {NAME}"


class Depot:
    def __init__(
        self, *links: str, service: type[socketserver.BaseRequestHandler] = gateway.Echo
    ) -> None:
        resolve(HOSTS)
        self.device = Device("wifi", *links)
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
