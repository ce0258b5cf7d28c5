"""Balancers that forward with XDP, which loopback lacks. Each gets a machine behind a veth, and keeps its loopback addresses."""

import functools
import os
from collections.abc import Callable, Sequence

from rig.network import ROUTERS, Device
from rig.process import sh

# `faults/run --xdp` sets it.
IS_ON = "HOMING_RIG_XDP" in os.environ
MACHINES: dict[int, Device] = {}
Shell = Callable[[str], str]


def balancer_ip(number: int) -> str:
    """The Nth balancer's address inside its fleet. The sandbox itself keeps 127.0.0.1."""
    return f"127.0.0.{201 if IS_ON and number == 1 else number}"


def join(near: Shell, far: Device, name: str, addresses: Sequence[str]) -> None:
    """Links `far` by its interface `name`, and routes these addresses to it. All others lie behind `near`."""
    near(f"""ip link add to-{name} address 02:00:00:00:00:01 type veth \
        peer name {name} address 02:00:00:00:00:02 netns {far.pid}""")
    far.sh("ip address flush dev lo")
    for shell, link, peer, routes in [
        (near, f"to-{name}", 2, addresses),
        (far.sh, name, 1, ["default"]),
    ]:
        shell(f"""sysctl -qw net.ipv4.conf.all.route_localnet=1 net.ipv4.ip_forward=1
            sysctl -qw net.ipv4.icmp_ratelimit=0; ip link set {link} up
            ip neighbour add 169.254.0.{peer} lladdr 02:00:00:00:00:0{peer} dev {link}
            for it in {" ".join(routes)}; do
                ip route add $it via 169.254.0.{peer} dev {link} onlink
            done""")


def lead(addresses: Sequence[str], name: str) -> None:
    """Routes these from the sandbox by one of its links, which has no address to send from."""
    for it in addresses:
        sh(f"ip route replace {it} via 169.254.0.2 dev to-{name} onlink src 127.0.0.1")


def machine(near: Shell, name: str, addresses: Sequence[str]) -> Device:
    """One that has these addresses on an interface of this name."""
    device = Device()
    join(near, device, name, addresses)
    device.sh("; ".join(f"ip address add {it}/32 dev {name}" for it in addresses))
    # Otherwise a veth drops what XDP sends back.
    near(f"ethtool -K to-{name} gro on")
    return device


@functools.cache
def router() -> Device:
    """Lies before all the machines, and filters what goes to them, since XDP comes before their own filters."""
    device = Device()
    join(sh, device, "router", [])
    sh("ip link set to-router gso_max_segs 1")
    ROUTERS.append(device)
    return device


def balancer(number: int) -> Device:
    """The machine of a fleet's Nth balancer, whose interface is `xdpN`."""
    if number in MACHINES:
        return MACHINES[number]
    addresses = [balancer_ip(number), f"127.0.9.{number}"]
    device = MACHINES[number] = machine(router().sh, f"xdp{number}", addresses)
    lead(addresses, "router")
    return device


def forwarded() -> int:
    """The frames that balancers' programs have sent."""
    counts = [it.sh(f"ethtool -S xdp{number}") for number, it in MACHINES.items()]
    lines = "".join(counts).splitlines()
    return sum(int(it.split()[1]) for it in lines if "_xdp_tx:" in it)
