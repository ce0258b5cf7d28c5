"""Each HTTP/3 request with a body holds one of the backend's ports for a minute, until every request gets 502."""

import json
from collections import Counter
from pathlib import Path

from faults.kit import gateways, web_servers
from faults.kit.gateways import python_with
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process, run

PORTS, REQUESTS = 200, 600
# It ends each response 10 ms after its last byte, as a handler does that streams a file, or logs before it returns.
NODE = """
require("http").createServer((request, response) => request.resume().on("end", () => {
    response.writeHead(200, {"content-length": 2}).write("ok");
    setTimeout(() => response.end(), 10);
})).listen(8081, "127.0.0.1");
"""


@case()
def http3_posts_use_up_the_backends_ports(control: bool) -> None:
    """One client posts, one request at a time. The case's namespace has 200 ports, not 28,232. The control sends `GET`."""
    Process("node", "node", "-e", NODE)
    settings = [
        f'http3.to="{web_servers.once_it_listens(8081)}"',
        "http3.identity=plain",
    ]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    program = Path(gateways.__file__).with_name("http3_client.py")
    client = Process("http3", python_with("aioquic"), program, PUBLIC, fleet.ca)
    need(client.line(60), "the client has no session")
    # By default Linux reuses waiting ports on loopback alone, so this is as with a service on another machine.
    run("sysctl", "net.ipv4.tcp_tw_reuse=0")
    run("sysctl", f"net.ipv4.ip_local_port_range=40000 {40000 + PORTS - 1}")
    request = {"method": "GET"} if control else {"method": "POST", "body": "at=depot"}
    statuses: Counter[str] = Counter()
    for _ in range(REQUESTS):
        client.tell(json.dumps({**request, "path": "/"}))
        statuses[json.loads(client.line(60) or "{}")["status"]] += 1
    waiting = run("ss", "-Htn", "state", "time-wait", "dport", "8081").stdout.count(
        "\n"
    )
    say(f"{waiting} of the backend's ports are in TIME-WAIT")
    expect(
        set(statuses) == {"200"},
        f"the statuses were {dict(statuses)}, with {waiting} ports in TIME-WAIT",
    )
