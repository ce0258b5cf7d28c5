"""Links and packet filters, all inside the case's own network namespace."""

import http.client
import itertools
import os
import socket
from collections.abc import Callable, Iterable

from rig.case import need, until
from rig.process import Process, run, sh

TABLES = itertools.count()
GIVEN_PORTS: set[int] = set()
# Calling it ends the fault.
Mend = Callable[[], object]


def is_private() -> bool:
    """Whether this process has a network namespace of its own, which no packet leaves."""
    return "HOMING_RIG_PRIVATE" in os.environ


def free_port(usual: int) -> int:
    """The `usual` port in a namespace of one's own. Gives no port twice, as the kernel may."""
    port = usual if is_private() else 0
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


def drop(match: str, verdict: str = "drop") -> Mend:
    table = f"inet fault{next(TABLES)}"
    chain = f"chain in {{ type filter hook input priority 0; {match} {verdict}; }}"
    run("nft", f"table {table} {{ {chain}; }}")
    return lambda: run("nft", f"delete table {table}")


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
    """A phone's own namespace. Its Nth link is 10.N.0.2, with a default route of metric N."""

    def __init__(self, *links: str, routed: bool = True) -> None:
        pid = Process("device", "unshare", "--net", "sleep", "infinity").child.pid
        space, own = f"/proc/{pid}/ns/net", os.readlink("/proc/self/ns/net")
        need(until(lambda: os.readlink(space) != own, 10), "there is no namespace")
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

    def sh(self, script: str) -> None:
        run(*self.enter, "sh", "-ec", script)

    def silence(self, link: str) -> None:
        """Drops all that is sent to the device on this link."""
        sh(f"tc qdisc add dev to-{link} root pfifo limit 0")
