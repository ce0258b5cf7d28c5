"""A reload moves a named service while an app has a connection to it. In each control the app connects after the reload."""

import http.client

from faults.kit.fleets import reload
from faults.kit.gateways import as_driver, connect
from rig import config
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process

SERVICES = """
const serve = port => require(process.argv[1]).createServer((_, response) => response.end(`${port}`));
serve(8082).listen(8082, "127.0.0.1", () =>
    serve(8081).on("connection", () => console.log("connected")).listen(8081, "127.0.0.1", () => console.log("ready")));
"""
HTTP2_CLIENT = """
let link;
require("readline").createInterface({input: process.stdin}).on("line", () => {
    if (!link || link.closed || link.destroyed) link = require("http2").connect("http://127.0.0.1:8000").on("error", () => {});
    let answer = "none";
    link.request().on("data", it => answer = `${it}`).on("error", () => {}).on("close", () => console.log(answer));
});
"""


def start(module: str) -> tuple[Fleet, Process]:
    services, fleet = Process("node", "node", "-e", SERVICES, module), Fleet()
    need(services.line(60), "Node did not start")
    config.put(fleet.config, "services.api", "http://127.0.0.1:8081?identity=plain")
    fleet.start(1, 1, PUBLIC, HOMING)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    return fleet, services


def move(fleet: Fleet) -> None:
    config.put(
        fleet.backends[0].config, "services.api", "http://127.0.0.1:8082?identity=plain"
    )
    need(reload(fleet.backends[0]), "the reload is refused")


@case()
def unused_stream_stays_at_the_old_service(control: bool) -> None:
    """The app connects ahead of its first request, as browsers and pools do."""
    fleet, services = start("http")
    link = http.client.HTTPConnection("127.0.0.1", 8000, 60)
    if not control:
        link.connect()
        need(services.line(60), "the stream did not reach the first service")
    move(fleet)
    link.request("GET", "/")
    expect(link.getresponse().read() == b"8082", "the request went to the old service")


@case()
def http2_stays_at_the_old_service(control: bool) -> None:
    fleet, _ = start("http2")
    client = Process("client", "node", "-e", HTTP2_CLIENT)

    def port() -> str:
        client.tell("ask")
        return (client.line(60) or "").strip()

    need(control or port() == "8081", "the first service does not answer")
    move(fleet)
    ports = [port() for _ in range(5)]
    expect(ports[-1] == "8082", f"after the reload, requests went to {ports}")
