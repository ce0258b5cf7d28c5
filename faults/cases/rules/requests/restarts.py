"""A backend's planned restart fails no request. `RESTARTS=50` makes the first case the full trial."""

import contextlib
import http.client
import selectors
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGTERM

from faults.cases.rules.requests.real_servers import by_http3
from faults.kit import chromium, deploys
from faults.kit.gateways import as_driver, connect, dial, echoes, python_with
from rig import gateway
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process

GRPC_CLIENT = """
import grpc, itertools, sys, threading

work = grpc.insecure_channel("127.0.0.1:8001", [("grpc.enable_http_proxy", 0)]).unary_unary("/Api/Work")

def ask(lane):
    for number in itertools.count():
        name = f"grpcio/{lane}-{number}".encode()
        try:
            assert work(name) == name
        except Exception as error:
            print("failed", name, " ".join(repr(error).split()), file=sys.stderr, flush=True)

for lane in range(3):
    threading.Thread(target=ask, args=[lane]).start()
"""


@case()
def rolling_restarts_fail_requests(control: bool) -> None:
    """grpcio and curl go by named services, and Chromium by HTTP/3. The control restarts nothing."""
    fleet = deploys.start()
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    connect(fleet, 8001, *as_driver(fleet, "bob", "grpc"))
    grpcio = Process("grpcio", python_with("grpc"), "-c", GRPC_CLIENT)
    url = f"http://{gateway.LOCAL}/curl/[1-1000000]"
    curl = Process(
        "curl", "curl", "-fZ", "--no-progress-meter", "--parallel-max", 3, "-dx", url
    )
    chromium.start(
        fleet.home, f"https://{PUBLIC}/", f"--origin-to-force-quic-on={PUBLIC}"
    )

    def failures() -> list[str]:
        lines = (grpcio.log() + curl.log()).splitlines()
        return [it for it in lines if it.startswith(("failed", "curl:"))]

    restarts = 0 if control else deploys.RESTARTS
    deploys.roll(fleet, ["grpcio", "curl", "chromium"], failures, restarts)


class Slow(deploys.Work):
    def do_GET(self) -> None:
        if self.path == "/late":
            self.done.append(self.path)
            time.sleep(6)
            return self.reply(b"late")
        self.send_response(200)
        self.send_header("Content-Length", str(60 * 8192))
        self.end_headers()
        for _ in range(60):
            self.wfile.write(bytes(8192))
            time.sleep(0.1)


@case()
def drain_cuts_a_slow_answer_or_a_download(control: bool) -> None:
    """Each takes 6 s on a session of its own, one of them by HTTP/3, and meets a drain of 3 s. The control's drain is 30 s."""
    slow = gateway.serve(Slow)
    settings = [
        f'services.api="http://{slow}?identity=none"',
        f'http3.to="{slow}"',
        'http3.identity="none"',
        f"backend.drain={30 if control else 3}s",
    ]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    ask = by_http3(fleet, "browser")
    links = []
    for port in 8000, 8001:
        connect(fleet, port, *as_driver(fleet, f"driver-{port}"))
        links.append(http.client.HTTPConnection("127.0.0.1", port, timeout=60))
    page = ThreadPoolExecutor().submit(ask, "/late", [])
    links[0].request("GET", "/late")
    links[1].request("GET", "/map")
    download = links[1].getresponse()
    need(until(lambda: Slow.done.count("/late") == 2, 30), "a request does not arrive")
    fleet.backends[0].signal(SIGTERM)
    try:
        lengths = len(download.read()), len(links[0].getresponse().read())
    except (OSError, http.client.HTTPException) as error:
        expect(False, f"an answer was cut: {error!r}")
    expect(lengths == (60 * 8192, 4), f"the answers have {lengths} bytes")
    expect(not page.exception() and page.result() == "late", "HTTP/3's answer was cut")


class Halting(deploys.Work):
    """It sends a head at once, and its body after as many seconds as the path says."""

    BODY = bytes(range(256)) * 4096

    def do_GET(self) -> None:
        self.done.append(self.path)
        self.send_response(200)
        self.send_header("Content-Length", str(len(self.BODY)))
        self.end_headers()
        time.sleep(int(self.path[1:]))
        self.wfile.write(self.BODY)


def halting(drain_s: int) -> tuple[Fleet, socket.socket]:
    service = f'services.api="http://{gateway.serve(Halting)}?identity=none"'
    settings = service, f"backend.drain={drain_s}s"
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    return fleet, dial(8000)


def head_of(link: socket.socket, seconds: int) -> http.client.HTTPResponse:
    link.sendall(f"GET /{seconds} HTTP/1.1\r\nHost: api\r\n\r\n".encode())
    answer = http.client.HTTPResponse(link)
    answer.begin()
    return answer


@case()
def drain_runs_a_request_that_its_client_will_repeat(control: bool) -> None:
    """Ann pipelines a POST behind the answer that says `Connection: close`. The control has no drain, so it runs."""
    fleet, link = halting(60)
    head_of(link, 0).read()
    if not control:
        fleet.backends[0].signal(SIGTERM)
    while not (answer := head_of(link, 1)).will_close and not control:
        answer.read()
    link.sendall(b"POST /pay HTTP/1.1\r\nHost: api\r\nContent-Length: 1\r\n\r\nx")
    expect(answer.read() == Halting.BODY, "the last answer is damaged")
    has_run = until(lambda: "pay" in Halting.done, 30 if control else 2)
    expect(has_run == control, f"the POST has run: {has_run}")
    if not control:
        link.settimeout(20)
        expect(link.recv(1) == b"", "more follows the last answer")


@case()
def drain_cuts_an_answer_that_pauses_after_its_head(control: bool) -> None:
    """Its body comes 8 s later, in a drain of 3 s. The control's drain is 60 s."""
    fleet, link = halting(60 if control else 3)
    answer = head_of(link, 8)
    fleet.backends[0].signal(SIGTERM)
    try:
        expect(answer.read() == Halting.BODY, "the answer is damaged")
    except (OSError, http.client.HTTPException) as error:
        expect(False, f"the answer was cut: {error!r}")


@case()
def drain_cuts_all_chats_together(control: bool) -> None:
    """Twenty drivers keep a quiet stream through a drain of 6 s. The control has one."""
    service = f'services.api="tcp://{gateway.serve(gateway.Echo)}"'
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [service, "backend.drain=6s"])
    chats = selectors.DefaultSelector()
    for port in range(8000, 8001 if control else 8020):
        connect(fleet, port, *as_driver(fleet, f"driver-{port}"))
        need(echoes(link := dial(port)), "a chat does not begin")
        chats.register(link, selectors.EVENT_READ, link)
    began, cuts = time.monotonic(), []
    fleet.backends[0].signal(SIGTERM)
    while chats.get_map() and (ready := chats.select(60)):
        for key, _ in ready:
            with contextlib.suppress(ConnectionError):
                key.data.recv(1)
            chats.unregister(key.data)
            cuts.append(round(time.monotonic() - began, 2))
    say("cut after", cuts)
    need(not chats.get_map(), "a chat outlasts its backend")
    expect(cuts[0] >= 3, f"a chat was cut in the first half of the drain: {cuts}")
    expect(cuts[-1] >= 5.5, f"no chat had the whole drain: {cuts}")
    expect(control or cuts[-1] - cuts[0] >= 1, f"the chats were cut together: {cuts}")
