"""A client's share of descriptors shrinks as others take theirs."""

import resource
import time

from faults.cases.rules.requests.real_servers import by_http1
from faults.kit import web_servers
from faults.kit.gateways import as_driver, connect
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

OTHERS = 8


@case()
def left_connections_outgrow_their_drivers_share(control: bool) -> None:
    """The backend may open 1,024 files, and 400 go to others' streams just after Ann's posts. In the control the service closes at once."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))

    class Site(web_servers.Site):
        def do_POST(self) -> None:
            self.reply(self.rfile.read(1))
            time.sleep(0 if control else 30)

    settings = [f'services.api="http://{gateway.serve(Site)}"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    for number in range(OTHERS + 1):
        connect(fleet, 8000 + number, *as_driver(fleet, f"driver{number}"))
    others = [by_http1(8001 + it % OTHERS) for it in range(400)]
    ann = by_http1(8000)
    for _ in range(100):
        need(ann("/", ["v"]) == "v", "a post failed")
    opened = sum(ask("/open", []) == "/open" for ask in others)
    need(opened > 330, f"only {opened} other streams opened")
    answer = by_http1(8000)("/new", [])
    expect(answer == "/new", f"the driver's second stream got {answer}")
