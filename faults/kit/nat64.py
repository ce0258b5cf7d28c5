"""A device with an IPv4 Wi-Fi and an IPv6-only cellular network, which has NAT64 (tayga) and DNS64."""

import ipaddress
import socket
import struct
import threading
import time
from pathlib import Path

from rig import gateway
from rig.case import say
from rig.fleet import Fleet, setting, wait_ready
from rig.network import Device
from rig.process import HOMING, Probe, Process, sh

NAME, PUBLIC_IP, PREFIX = "fleet.test", "192.0.2.1", "2001:db8:64::"
WIFI_DNS, CELL_DNS = "10.1.0.1", "2001:db8:2::1"
RECORDS = {NAME: PUBLIC_IP, "ipv4only.arpa": "192.0.0.170"}
A, AAAA = 1, 28


class Nameserver:
    """With a `prefix` it is a DNS64. Each kind of answer takes `delay[kind]` seconds."""

    def __init__(self, ip: str, prefix: str = "") -> None:
        self.ip, self.prefix, self.delay = ip, prefix, {A: 0.0, AAAA: 0.0}
        self.is_silent, self.asked, self.records = False, 0, dict(RECORDS)
        family = socket.AF_INET6 if ":" in ip else socket.AF_INET
        self.socket = socket.socket(family, socket.SOCK_DGRAM)
        self.socket.bind((ip, 53))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        while True:
            query, client = self.socket.recvfrom(512)
            at, labels = 12, []
            while length := query[at]:
                labels.append(query[at + 1 : at + 1 + length].decode())
                at += 1 + length
            kind, ip = (
                int.from_bytes(query[at + 1 : at + 3]),
                self.records.get(".".join(labels)),
            )
            self.asked += 1
            if self.is_silent:
                continue
            record = b""
            if ip and (kind == A or kind == AAAA and self.prefix):
                data = ipaddress.ip_address(self.prefix * (kind == AAAA) + ip).packed
                record = struct.pack("!HHHIH", 0xC00C, kind, 1, 60, len(data)) + data
            head = struct.pack("!5H", 0x8180 + 3 * (not ip), 1, bool(record), 0, 0)
            answer = query[:2] + head + query[12 : at + 5] + record
            threading.Timer(
                self.delay.get(kind, 0), self.send, (answer, client)
            ).start()

    def send(self, answer: bytes, client: tuple[str, int]) -> None:
        try:
            self.socket.sendto(answer, client)
        except OSError:
            pass


class World:
    """Both links start up, each with a default route."""

    def __init__(self, *settings: str) -> None:
        self.device = Device("wifi", "cell")
        sh(f"ip address add {CELL_DNS}/64 dev to-cell nodad")
        self.device.sh(f"""ip -4 address flush dev cell
            ip address add 2001:db8:2::2/64 dev cell nodad
            ip route add default via {CELL_DNS}""")
        nat64(PREFIX, 64)
        Path("hosts").write_text("127.0.0.1 localhost\n")
        Path("nsswitch.conf").write_text("passwd: files\nhosts: files dns\n")
        self.use_nameservers(WIFI_DNS, CELL_DNS)
        sh(
            "for it in hosts nsswitch.conf resolv.conf; do mount --bind $it /etc/$it; done"
        )
        self.wifi_dns, self.cell_dns = (
            Nameserver(WIFI_DNS),
            Nameserver(CELL_DNS, PREFIX),
        )
        sh(f"ip address add {PUBLIC_IP} dev lo")
        self.fleet = Fleet()
        self.fleet.balancer(*setting(*settings), listen=f"{PUBLIC_IP}:443").start()
        self.fleet.backend(*setting(*settings), program=HOMING).start()
        bridge = self.fleet.bridge(*setting(*settings))
        bridge.set_option("--listen", f"{PUBLIC_IP}:443")
        wait_ready(bridge.start(), *self.fleet.nodes)
        # The links' own IPv6 addresses take this long to come into use.
        time.sleep(2)

    def use_nameservers(self, *ips: str) -> None:
        Path("resolv.conf").write_text("".join(f"nameserver {it}\n" for it in ips))

    def app(self, host: str) -> Probe:
        words = f"{host}:443", self.fleet.ca, self.fleet.token()
        return Probe("courier", *words, enter=self.device.enter)

    def connect(self, host: str) -> socket.socket:
        self.process = gateway.connect(
            self.fleet.home, f"{host}:443", self.device.enter
        )
        return self.device.dial(gateway.LOCAL)


def nat64(prefix: str, n: int) -> None:
    config = Path(f"tayga{n}.conf").absolute()
    config.write_text(
        f"tun-device nat{n}\nipv4-addr 10.{n}.0.1\nprefix {prefix}/96\ndynamic-pool 10.{n}.0.0/24\n"
    )
    sh(f"""tayga --config {config} --mktun; ip link set nat{n} up
        ip route add 10.{n}.0.0/24 dev nat{n}; ip route add {prefix}/96 dev nat{n}
        echo 1 >/proc/sys/net/ipv6/conf/all/forwarding""")
    Process("tayga", "tayga", "--nodetach", "--config", config)


def echoing() -> str:
    return f"forward.to={gateway.serve(gateway.Echo)}"


def echo(connection: socket.socket, seconds: float) -> float | None:
    """How long an echo takes, if one comes."""
    began = time.monotonic()
    connection.settimeout(seconds)
    try:
        connection.sendall(b"x")
        came: object = connection.recv(1)
    except OSError as error:
        came = error
    took = time.monotonic() - began
    say(f"{came!r} after {took:.3f} s")
    return took if came == b"x" else None
