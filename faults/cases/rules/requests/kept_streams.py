"""An app keeps its stream, and sends one request after another on it."""

import http.client
from pathlib import Path

from faults.kit.fleets import reload
from faults.kit.gateways import as_driver, connect
from faults.kit.web_servers import Site, once_it_listens
from rig import config, gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process, run

NODE = """
require("http").createServer((request, response) => {
    const file = require("fs").createWriteStream("." + request.url);
    request.pipe(file);
    file.cork();
    setTimeout(() => file.uncork(), 1000);
    response.writeHead(202).end("accepted");
}).listen(8081, "127.0.0.1");
"""


def start() -> None:
    Process("node", "node", "-e", NODE)
    settings = [f'services.api="http://{once_it_listens(8081)}?identity=plain"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    connect(fleet, 8000, *as_driver(fleet, "ann"))


def upload(link: http.client.HTTPConnection, size: int) -> bytes:
    link.request("POST", f"/{size}", b"v" * size)
    return link.getresponse().read()


@case()
def next_request_cuts_an_unread_upload(control: bool) -> None:
    """Node answers at once and reads a second later, when the app has sent its next upload. The control has no gateway."""
    start()
    link = http.client.HTTPConnection("127.0.0.1", 8081 if control else 8000, 60)
    sizes = [10, 30_000, 100_000, 150_000, 300_000, 4_000_000, 11]
    for size in sizes:
        expect(upload(link, size) == b"accepted", "an upload has a wrong answer")

    def stored() -> list[int]:
        return [sum(it.stat().st_size for it in Path().glob(str(n))) for n in sizes]

    expect(until(lambda: stored() == sizes, 30), f"of {sizes}, Node has {stored()}")


@case()
def kept_streams_posts_use_up_the_backends_ports(control: bool) -> None:
    """The namespace has 200 ports, and reuses none early. In the control the requests have no body."""
    start()
    run("sysctl", "net.ipv4.tcp_tw_reuse=0", "net.ipv4.ip_local_port_range=40000 40199")
    link = http.client.HTTPConnection("127.0.0.1", 8000, 60)
    link.connect()
    first = link.sock
    answers = {upload(link, 0 if control else 8) for _ in range(600)}
    expect(answers == {b"accepted"}, f"the answers were {answers}")
    expect(link.sock is first, "the app had to open another stream")


@case()
def posts_without_timestamps_use_up_the_ports(control: bool) -> None:
    """The namespace has 200 ports. The control has TCP timestamps."""
    start()
    few_ports = "net.ipv4.tcp_tw_reuse=0", "net.ipv4.ip_local_port_range=40000 40199"
    run("sysctl", *few_ports, f"net.ipv4.tcp_timestamps={int(control)}")
    link = http.client.HTTPConnection("127.0.0.1", 8000, 60)
    answers = {upload(link, 1) for _ in range(300)}
    expect(answers == {b"accepted"}, f"a post failed: {answers}")


class Place(Site):
    def do_GET(self) -> None:
        self.reply(b"%d" % self.connection.getsockname()[1])


@case()
def reload_leaves_open_streams_at_the_old_service(control: bool) -> None:
    """A reload moves the service. In the control the app opens another stream after it."""
    old, new, fleet = gateway.serve(Place), gateway.serve(Place), Fleet()
    config.put(fleet.config, "services.api", f"http://{old}?identity=plain")
    fleet.start(1, 1, PUBLIC, HOMING)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    link = http.client.HTTPConnection("127.0.0.1", 8000, 60)

    def port() -> str:
        link.request("GET", "/")
        return link.getresponse().read().decode()

    need(port() == old.split(":")[1], "the first service does not answer")
    config.put(fleet.backends[0].config, "services.api", f"http://{new}?identity=plain")
    need(reload(fleet.backends[0]), "the reload is refused")
    if control:
        link.close()
    expect(port() == new.split(":")[1], "the request went to the old service")
