"""What the gateway holds for the connections that it has left, each after one body."""

import resource
import time

from faults.cases.rules.requests.real_servers import by_http1
from faults.kit import web_servers
from faults.kit.gateways import as_driver, connect
from rig import gateway
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, run

FEW_PORTS = "net.ipv4.tcp_tw_reuse=0", "net.ipv4.ip_local_port_range=40000 40199"


def post(count: int, busy_s: float = 0, gap_s: float = 0) -> None:
    """The service works on after each answer, and only then sees that the gateway has closed."""

    class Site(web_servers.Site):
        def do_POST(self) -> None:
            self.reply(self.rfile.read(1))
            time.sleep(busy_s)

    settings = [f'services.api="http://{gateway.serve(Site)}"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    ask = by_http1(8000)
    for number in range(count):
        answer = ask("/", ["v"])
        expect(answer == "v", f"a post failed, after {number}, with {answer}")
        time.sleep(gap_s)


@case()
def left_connections_take_their_drivers_places(control: bool) -> None:
    """The backend may open 1,024 files. In the control the service closes at once."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    post(200, busy_s=0 if control else 4)
    answer = by_http1(8000)("/new", [])
    expect(answer == "/new", f"the driver's second stream got {answer}")


@case()
def posts_without_timestamps_use_up_the_ports(control: bool) -> None:
    """The namespace has 200 ports. The control has TCP timestamps."""
    run("sysctl", *FEW_PORTS, f"net.ipv4.tcp_timestamps={int(control)}")
    post(300)


@case()
def late_closes_use_up_the_ports(control: bool) -> None:
    """The namespace has 200 ports, and the service closes 6 s after each answer, or 3 s in the control."""
    run("sysctl", *FEW_PORTS)
    post(250, busy_s=3 if control else 6, gap_s=0.06)
