"""How a story's fleet is deployed. The record names every host by its IPv4 address, whatever this is."""

import json
from dataclasses import dataclass
from ipaddress import IPv4Address, IPv6Address, ip_address

Address = tuple[str, int]
# A host's IPv6 address is its IPv4 one after this prefix.
PREFIX = "fd00::"
FIRST_PUBLIC_PORT = 4440


def name_of(host: str) -> str:
    return str(IPv4Address(ip_address(host).packed[-4:]))


def as_ipv6(name: str) -> str:
    return str(IPv6Address(PREFIX + name))


def text(address: Address) -> str:
    host, port = address
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def public_name(number: int) -> str:
    """Each balancer has an address and a port of its own, so that the router can choose among them."""
    return f"127.0.4.{number}"


def public_port(name: str) -> int:
    return FIRST_PUBLIC_PORT + int(name.rpartition(".")[2])


@dataclass(frozen=True)
class Layout:
    direct: bool = False  # backends reply straight from the public addresses
    ipv6: bool = False  # the fleet is on IPv6, and so is every other phone's network

    @staticmethod
    def parse(title: str) -> "Layout":
        """From a story's title, such as `faults+direct+ipv6`."""
        return Layout(**dict.fromkeys(title.split("+")[1:], True))

    def inside(self, name: str) -> str:
        return as_ipv6(name) if self.ipv6 else name

    def outside(self, name: str) -> str:
        """Where a phone's NAT or a forger is. So phones move between the two families."""
        return as_ipv6(name) if self.ipv6 and int(name[-1]) % 2 else name

    def match(self, end: str, name: str) -> str:
        """A firewall's match on a node, as the `saddr` or the `daddr`."""
        return f"{'ip6' if self.ipv6 else 'ip'} {end} {self.inside(name)}"

    def listen(self, public: str) -> str:
        return text(("::" if self.ipv6 else public, public_port(public)))

    def backend_network(self) -> str:
        return f"{self.inside('127.0.2.0')}/{120 if self.ipv6 else 24}"

    def overrides(self, balancers: int) -> list[str]:
        publics = [
            text((host, public_port(name)))
            for name in map(public_name, range(1, balancers + 1))
            for host in dict.fromkeys([name, self.inside(name)])
        ]
        return [f"backend.direct_return={json.dumps(publics)}"] * self.direct
