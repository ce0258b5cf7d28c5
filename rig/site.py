"""Two balancers in namespaces of their own, with real links and routes. The case's namespace has the router, the phones and a backend."""

import time

from aioquic.quic.events import QuicEvent

from rig.case import need, until
from rig.fleet import ECHO, Fleet, Node, setting, wait_ready
from rig.network import Device
from rig.process import sh
from rig.stock import Stock, wait_served

PUBLIC, PUBLIC6 = "192.0.2.1", "2001:db8:1::1"
FAR, FAR6 = "203.0.113.9", "2001:db8:9::9"
SETTINGS = setting(
    "fleet.backend_network=10.9.1.0/24",
    'fleet.balancers=["10.9.0.1:4434", "10.9.0.2:4434"]',
)


class Visitor(Stock):
    """Once it `is_leaving`, it closes after its next echo."""

    is_leaving = False

    def handle(self, event: QuicEvent, now: float) -> None:
        super().handle(event, now)
        if self.is_leaving and not self.awaited:
            self.talking = False
            self.quic.close()


class Machine:
    """Its link `lan` is 10.9.0.N. Its link `pub` is 10.N.0.2 and fd00:N::2, and the router's end is 1."""

    def __init__(self, fleet: Fleet, n: int, table: str) -> None:
        device = Device()
        self.fleet, self.n, self.sh = fleet, n, device.sh
        pid = device.pid
        self.sh(
            "sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0"
        )
        sh(f"""ip link add lan{n} type veth peer name lan netns {pid}
            ip link add pub{n} type veth peer name pub netns {pid}
            ip link set lan{n} master hub up; ip link set pub{n} up
            ip address add 10.{n}.0.1/24 dev pub{n}; ip address add fd00:{n}::1/64 dev pub{n} nodad""")
        self.sh(f"""ip link set lan up; ip link set pub up; ip address add 10.9.0.{n}/16 dev lan
            ip address add 10.{n}.0.2/24 dev pub; ip address add fd00:{n}::2/64 dev pub nodad
            ip address add {PUBLIC} dev lo; ip address add {PUBLIC6} dev lo nodad
            ip rule add from {PUBLIC} lookup {table}
            ip route add default via 10.{n}.0.1 table {table}; ip route add default via fd00:{n}::1""")
        self.node = fleet.balancer(
            *SETTINGS, *setting(f'balancer.routes_to=["{FAR}"]'), listen="[::]:4433"
        )
        self.node.argv = [*device.enter, *self.node.argv[:-4]]
        self.node.admin_ip = ip = f"10.9.0.{n}"
        self.node.start("--tunnel", f"{ip}:4434", "--admin", f"{ip}:{self.node.admin}")

    def dial(self, source: str = FAR) -> Visitor:
        """The router gives the public addresses to this machine from now on."""
        sh(f"""ip route replace {PUBLIC} via 10.{self.n}.0.2
            ip route replace {PUBLIC6} via fd00:{self.n}::2 src {FAR6}""")
        public = PUBLIC6 if source == FAR6 else PUBLIC
        phone = Visitor(self.fleet, (public, 4433), source=source)
        wait_served([phone])
        return phone

    def serve_once(self, source: str = FAR) -> None:
        """Serves a phone until its session has ended, so that no reply to it can be refused."""
        phone = self.dial(source)
        phone.is_leaving = True
        need(until(lambda: phone.ended, 30), "the phone did not close")
        time.sleep(1)


def two_machines(table: str = "main") -> tuple[Machine, Machine]:
    """Each has its IPv4 default route in `table`, which replies to phones look up."""
    sh(f"""sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0
        ip link add hub address 02:00:00:00:00:01 type bridge
        ip address add 10.9.1.1/16 dev hub; ip link set hub up
        ip address add {FAR} dev lo; ip address add {FAR6} dev lo nodad""")
    fleet = Fleet(seeds=2)
    first, second = (Machine(fleet, n, table) for n in (1, 2))
    backend = Node(fleet.home, "backend", "10.9.1.1:5000", ECHO, "backend", *SETTINGS)
    wait_ready(backend.start(), first.node, second.node)
    return first, second
