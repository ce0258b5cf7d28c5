"""Links and packet filters, all inside the case's own network namespace."""

import ctypes
import http.client
import itertools
import os
import socket
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.case import need, until
from rig.process import Process, run, sh

TABLES = itertools.count()
SPARE_PORTS = 31000
GIVEN_PORTS: set[int] = set()
# What these forward is filtered as the sandbox's input is.
ROUTERS: list["Device"] = []
# Calling it ends the fault.
Mend = Callable[[], object]


def is_private() -> bool:
    """Whether this process has a network namespace of its own, which no packet leaves."""
    return "HOMING_RIG_PRIVATE" in os.environ


def free_port(usual: int) -> int:
    """The `usual` port in a namespace of one's own. Gives no port twice, as the kernel may."""
    port = usual if is_private() else 0
    if port in GIVEN_PORTS:
        # The kernel could give one of its own range to a client, before the server has bound it.
        port = SPARE_PORTS + len(GIVEN_PORTS)
    while not port or port in GIVEN_PORTS:
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            port = probe.getsockname()[1]
    GIVEN_PORTS.add(port)
    return port


def listens(host: str, port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


def get(host: str, port: int, path: str, seconds: float = 10) -> tuple[int, str]:
    """An HTTP answer's status and text. The status is 0 if none comes."""
    link = http.client.HTTPConnection(host, port, timeout=seconds)
    try:
        link.request("GET", path)
        answer = link.getresponse()
        return answer.status, answer.read().decode().strip()
    except (OSError, http.client.HTTPException):
        return 0, "silent"
    finally:
        link.close()


def prepare() -> None:
    """Makes loopback like a real link, whose filters see each datagram by itself."""
    os.environ["HOMING_RIG_PRIVATE"] = "1"
    sh("ip link set lo up mtu 1500 gso_max_segs 1")
    # As in deploy/sysctl.conf.
    sh("sysctl -qw net.ipv4.icmp_ratelimit=0 net.ipv6.icmp.ratelimit=0")


def resolve(hosts: str) -> None:
    """From now on, names resolve by these lines of a hosts file alone."""
    is_first = not Path("hosts").exists()
    Path("hosts").write_text(f"127.0.0.1 localhost\n{hosts}\n")
    if is_first:
        Path("nsswitch.conf").write_text("passwd: files\nhosts: files\n")
        sh("for file in hosts nsswitch.conf; do mount --bind $file /etc/$file; done")


def drop(match: str, verdict: str = "drop", hook: str = "input") -> Mend:
    table = f"inet fault{next(TABLES)}"
    places: list[tuple[list[str], str]] = [([], hook)]
    places += [(it.enter, "forward") for it in ROUTERS if hook == "input"]
    for enter, at in places:
        # The sandbox filters what goes on to it.
        onward = "oifname router accept;" if enter else ""
        rules = f"type filter hook {at} priority 0; {onward} {match} {verdict};"
        run(*enter, "nft", f"table {table} {{ chain in {{ {rules} }}; }}")
    return lambda: [run(*it, "nft", f"delete table {table}") for it, _ in places]


def cut(these: Iterable[str], those: Iterable[str], both_ways: bool = True) -> Mend:
    """Silently drops UDP from some addresses to others."""
    pairs = set(itertools.product(these, those))
    if both_ways:
        pairs |= {(target, source) for source, target in pairs}
    listed = ", ".join(f"{source} . {target}" for source, target in pairs)
    return drop(f"meta l4proto udp ip saddr . ip daddr {{ {listed} }}")


def cut_tcp(ports: Iterable[int], host: str | None = None) -> Mend:
    """Silently drops TCP to and from these ports, at one of the server's addresses or at all."""
    listed = ", ".join(map(str, ports))
    inward, outward = (
        (f"ip {end}addr {host} " if host else "") + f"tcp {end}port {{ {listed} }}"
        for end in "ds"
    )
    return drop(f"{inward} drop; {outward}")


class Device:
    """A phone's or a machine's own namespace. Its Nth link is 10.N.0.2, with a default route of metric N."""

    def __init__(self, *links: str, routed: bool = True) -> None:
        pid = Process("device", "unshare", "--net", "sleep", "infinity").child.pid
        space, own = f"/proc/{pid}/ns/net", os.readlink("/proc/self/ns/net")
        need(until(lambda: os.readlink(space) != own, 10), "there is no namespace")
        self.pid, self.links = pid, links
        self.enter = ["nsenter", f"--net={space}"]
        self.sh("ip link set lo up")
        for n, name in enumerate(links, 1):
            no_filter = (
                "sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.{}.rp_filter=0"
            )
            sh(f"""ip link add to-{name} type veth peer name {name} netns {pid}
                ip address add 10.{n}.0.1/24 dev to-{name}; ip link set to-{name} up
                {no_filter.format(f"to-{name}")}""")
            self.sh(f"""ip address add 10.{n}.0.2/24 dev {name}; ip link set {name} up
                {no_filter.format(name)}""")
            if routed:
                self.sh(f"ip route add default via 10.{n}.0.1 dev {name} metric {n}")

    def sh(self, script: str) -> str:
        return run(*self.enter, "sh", "-ec", script).stdout

    def dial(self, address: str) -> socket.socket:
        """A TCP connection from this device, which waits for a minute at most."""

        def make() -> socket.socket:
            with open(f"/proc/{self.pid}/ns/net") as space:
                need(not ctypes.CDLL(None).setns(space.fileno(), 0), "setns failed")
            host, port = address.split(":")
            return socket.create_connection((host, int(port)), 60)

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(make).result()

    def join(self, link: str, metric: int = 0) -> None:
        via = f"10.{self.links.index(link) + 1}.0.1"
        self.sh(
            f"ip link set {link} up; ip route add default via {via} metric {metric}"
        )

    def leave(self, *links: str) -> None:
        self.sh("; ".join(f"ip link set {it} down" for it in links))

    def silence(self, link: str) -> None:
        """Drops all that is sent to the device on this link."""
        sh(f"tc qdisc add dev to-{link} root pfifo limit 0")


class Switch:
    """A bridge in the sandbox's namespace, or in that of a `router`, which has the address `gateway` on it."""

    def __init__(self, gateway: str, bits: int, router: Device | None = None) -> None:
        self.gateway, self.bits = gateway, bits
        self.sh = router.sh if router else sh
        self.sh(f"""ip link add switch address 02:00:00:00:00:01 type bridge
            ip address add {gateway}/{bits} dev switch; ip link set switch up""")

    def plug(self, port: str, ip: str) -> Device:
        """A new machine, whose link `eth0` leads to a port of this name."""
        machine = Device()
        self.sh(f"""ip link add name {port} type veth peer name eth0 netns {machine.pid}
            ip link set {port} master switch up""")
        machine.sh(f"""ip address add {ip}/{self.bits} dev eth0; ip link set eth0 up
            sysctl -qw net.ipv4.icmp_ratelimit=0""")
        return machine
