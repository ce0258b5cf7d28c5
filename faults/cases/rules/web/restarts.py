"""A planned restart of a bridge or a backend fails no web request. `RESTARTS=50` makes the first case the full trial."""

import itertools
import json
import threading
import time
from http.client import HTTPException, HTTPResponse, HTTPSConnection
from signal import SIGTERM
from ssl import create_default_context

from faults.cases.rules.requests.restarts import Halting, head_of
from faults.kit import deploys, proxied_bridges, web
from rig import gateway
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, Node, setting, wait_ready
from rig.network import listens
from rig.process import HOMING, Process, run


@case()
def rolling_restarts_fail_web_requests(control: bool) -> None:
    """Bridges stand behind the manual's HAProxy. Python's client repeats nothing. The control restarts nothing."""
    public = proxied_bridges.PUBLIC_IP
    run("ip", "address", "add", public, "dev", "lo")
    settings = [
        f'http3.to="{gateway.serve(deploys.Work)}"',
        'http3.identity="none"',
        'bridge.proxy_protocol_from=["127.0.0.0/8"]',
        "bridge.drain=30s",
    ]
    fleet = Fleet().start(1, 2, PUBLIC, HOMING, settings)
    wait_ready(*(fleet.bridge(*setting(*settings)).start() for _ in range(2)))
    # No bridge crashes here, so one that a busy machine makes late is not taken for dead.
    proxied_bridges.start_haproxy(fleet.bridges, "fall 60")

    def wait_used(bridge: Node) -> None:
        """As an operator waits for the load balancer, before the next restart."""
        wait_ready(bridge)
        closed = "homing_bridge_closed_total"
        is_used = until(lambda: listens(public, 443) and bridge.metric(closed), 60, 0.1)
        need(is_used, "HAProxy does not use a bridge")

    curls = [
        Process(
            name,
            *("curl", f"--{name}", "-fZ", "--no-progress-meter", "-dx"),
            *("--parallel-max", 3, "--cacert", fleet.ca),
            f"https://{public}/{name}/[1-1000000]",
        )
        for name in ("http1.1", "http2")
    ]
    failed = list[str]()

    def post() -> None:
        link = HTTPSConnection(public, context=create_default_context(cafile=fleet.ca))
        for number in itertools.count():
            try:
                link.request("POST", f"/python/{number}", b"x")
                answer = link.getresponse()
                if answer.read() != f"python/{number}".encode():
                    failed.append(f"python/{number}: {answer.status}")
            except OSError as error:
                link.close()
                failed.append(f"python/{number}: {error!r}")

    threading.Thread(target=post, daemon=True).start()

    def failures() -> list[str]:
        return failed + [line for it in curls for line in it.log().splitlines()]

    clients, restarts = ["http1.1", "http2", "python"], deploys.RESTARTS * (not control)
    deploys.roll(fleet, clients, failures, restarts)
    restarts = min(restarts, restarts // 5 + 2)
    deploys.roll(fleet, clients, failures, restarts, fleet.bridges, wait_used)


@case()
def web_connection_dies_with_its_backend(control: bool) -> None:
    """While one connection is idle, its backend is killed, and then its next one hangs. In the control neither happens."""
    site = web.Site({"http3.identity": "plain"})
    context = create_default_context(cafile=site.fleet.ca)
    link = HTTPSConnection(web.HOST, context=context)

    def session(method: str) -> str:
        link.request(method, "/who", b"x" if method == "POST" else None)
        answer = link.getresponse()
        expect(answer.status == 200, f"a {method} gave {answer.status}")
        return str(json.loads(answer.read())["homing-session"])

    first, socket = session("GET"), link.sock
    if not control:
        site.backend.kill()
        # A backend that was heard within a quarter of a second is taken to be alive.
        time.sleep(0.3)
        site.start()
    second = session("POST")
    expect(control or first != second, "the session outlived its backend")
    wait_ready(site.fleet.backend(program=HOMING).start())
    if not control:
        site.backend.pause()
    began = time.monotonic()
    session("GET")
    say(f"a GET took {time.monotonic() - began:.1f} s")
    expect(link.sock is socket, "the client had to connect again")


@case()
def bridges_drain_cuts_an_idle_connection(control: bool) -> None:
    """It must be closed in good order while the bridge still runs, or a late request could be cut after it had run."""
    site = web.Site({"http3.identity": "none", "bridge.drain": "15s"})
    link = site.tls()
    link.sendall(web.head("GET /"))
    (answer := HTTPResponse(link)).begin()
    need(answer.read(), "the connection is not served")
    if control:
        return
    site.bridge.signal(SIGTERM)
    link.suppress_ragged_eofs = False  # type: ignore[attr-defined]
    try:
        expect(link.recv(1) == b"", "more follows the answer")
    except OSError as error:
        expect(False, f"the connection was cut: {error!r}")


@case()
def drain_cuts_a_web_answer_that_pauses_after_its_head(control: bool) -> None:
    """Its body comes 6 s later, in a drain of 1 s. The control has no drain."""
    site = web.Site({"http3.identity": "none"}, Halting)
    answer = head_of(site.tls(), 6)
    if not control:
        site.backend.signal(SIGTERM)
    try:
        expect(answer.read() == Halting.BODY, "the answer is damaged")
    except (OSError, HTTPException) as error:
        expect(False, f"the answer was cut: {error!r}")
