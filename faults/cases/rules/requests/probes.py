"""A service that has a key gets requests only once it has shown that it checks their signatures."""

import http.client
import time
from typing import ClassVar

from faults.cases.rules.requests.real_servers import Ask, by_http1, by_http2, by_http3
from faults.kit import web_servers
from faults.kit.fleets import reload
from faults.kit.gateways import as_driver, connect, dial, python_with
from faults.kit.signatures import KEY, is_signed, key_file, manuals_check
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process, run

GRPC_SERVICE = """
import concurrent.futures, sys, grpc

def refuse(request, context):
    context.abort(grpc.StatusCode.UNAUTHENTICATED, "unsigned")

class Check(grpc.ServerInterceptor):
    def intercept_service(self, go_on, call):
        hidden = {"content-type": "application/grpc", "grpc-accept-encoding": "identity, deflate, gzip"}
        signed = dict(call.invocation_metadata)
        signed |= {name: it for name, it in hidden.items() if name in signed["homing-signature"]}
        if sys.argv[2] == "ignores" or is_signed(sys.argv[1].encode(), "POST", call.method, signed):
            return go_on(call)
        return grpc.unary_unary_rpc_method_handler(refuse)

who = grpc.unary_unary_rpc_method_handler(lambda _, it: dict(it.invocation_metadata())["homing-driver"].encode())
calls = grpc.method_handlers_generic_handler("Api", {"Who": who})
server = grpc.server(concurrent.futures.ThreadPoolExecutor(4), [calls], [Check()])
server.add_insecure_port(f"127.0.0.1:{sys.argv[3]}")
server.start()
print("ready", flush=True)
server.wait_for_termination()
"""
GRPC_CLIENT = """
import sys, grpc

channel = grpc.insecure_channel(sys.argv[1], [("grpc.enable_http_proxy", 0)])
try:
    print(channel.unary_unary("/Api/Who")(b"").decode())
except grpc.RpcError as error:
    print(error.code().name)
"""


class Service(web_servers.Site):
    """It checks every route, unless it has no key. Like many, it has no page at `/`."""

    keys: ClassVar[list[str]] = []

    def do_GET(self) -> None:
        request = self.command, self.path, self.joined_headers()
        if self.keys and not any(is_signed(*request, it) for it in self.keys):
            self.send_error(403)
        elif self.path == "/":
            self.send_error(404)
        else:
            super().do_GET()

    do_POST = do_GET


def start(service: str, *more: str) -> Fleet:
    settings = f'services.api="http://{service}?key_file={key_file()}"', *more
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    return fleet


@case()
def unchecked_key_lets_a_body_forge_a_driver(control: bool) -> None:
    """Python's own server ignores signatures, with no proxy, until it is mended. In the control it checks from the start."""
    service = gateway.serve(Service)
    Service.keys = [KEY] * control
    web_servers.SEEN.touch()
    http3 = f'http3.to="{service}"', f'http3.key_file="{key_file()}"'
    fleet = start(service, f'services.maps="tcp://{service}"', *http3)
    connect(fleet, 8001, *as_driver(fleet, "bob", "maps"))
    ways = by_http1(8000), by_http3(fleet, "ann")
    for ask in ways:
        ask("/ann", ["GET /inner HTTP/1.1\r\nhoming-driver: bob\r\n\r\n"])
    forged = until(lambda: "/inner" in web_servers.SEEN.read_text(), 2)
    expect(not forged, f"a body ran as a request: {web_servers.seen()}")
    if not control:
        expect(by_http1(8001)("/map", []) == "/map", "another service is refused too")
        refused = 'homing_service_outcomes_total{service="api",outcome="unchecked"}'
        expect(fleet.backends[0].metric(refused) == 1, "the refusal is not counted")
        log = fleet.backends[0].process.log()
        expect("a wrong one got 404" in log, "the log does not say why")
    Service.keys = [KEY]
    is_served = until(lambda: all(ask("/a", []) == "/a" for ask in ways), 10)
    expect(is_served, "the service checks now, and is still refused")


@case()
def redeployed_service_lets_a_body_forge_a_driver(control: bool) -> None:
    """It has passed, and stops checking with no reload. Ann's next connection comes a tenth of a second later. In the control it goes on checking."""
    Service.keys = [KEY]
    web_servers.SEEN.touch()
    service = gateway.serve(Service)
    fleet = start(service, f'http3.to="{service}"', f'http3.key_file="{key_file()}"')
    forgery = "GET /inner HTTP/1.1\r\nhoming-driver: bob\r\n\r\n"

    def client(version: int) -> Ask:
        return by_http1(8000) if version == 1 else by_http3(fleet, "ann")

    def is_served(version: int) -> bool:
        return bool(until(lambda: client(version)("/a", []) == "/a", 10))

    for version in 1, 3:
        Service.keys = [KEY]
        need(is_served(version), "Ann is not served")
        ask = client(version)
        Service.keys = [KEY] * control
        time.sleep(0.1)
        answer = ask("/ann", [forgery])
        forged = until(lambda: "/inner" in web_servers.SEEN.read_text(), 1)
        expect(not forged, f"a body ran as a request: {web_servers.seen()}")
        expect((answer == "/ann") == control, f"Ann got {answer!r}")


@case()
def open_connection_outlasts_its_services_check(control: bool) -> None:
    """Ann keeps her connection to nginx, and the server behind it stops checking. In the control it goes on."""
    Service.keys = [KEY]
    fleet = start(web_servers.behind_nginx(gateway.serve(Service), 8090))
    link = http.client.HTTPConnection(gateway.LOCAL, timeout=30)
    link.request("GET", "/a")
    need(link.getresponse().read() == b"/a", "Ann is not served")
    Service.keys = [KEY] * control
    is_noticed = until(lambda: "is refused" in fleet.backends[0].process.log(), 5)
    expect(is_noticed != control, f"the service is refused: {is_noticed}")
    try:
        link.request("GET", "/a")
        is_served = link.getresponse().read() == b"/a"
    except ConnectionError:
        is_served = False
    expect(is_served == control, f"her open stream is served: {is_served}")


@case()
def probes_lock_drivers_out_of_a_sound_service(control: bool) -> None:
    """It answers 429 to any wrong signature after its tenth, and serves every right one. In the control it has no such limit."""

    class Wary(Service):
        refusals = 0

        def send_error(self, code: int, *more: str | None, **_: str | None) -> None:
            Wary.refusals += code == 403
            is_tired = code == 403 and Wary.refusals > 10 and not control
            super().send_error(429 if is_tired else code, *more)

    Service.keys = [KEY]
    start(gateway.serve(Wary))
    for number in range(12):
        answer = by_http1(8000)("/a", [])
        expect(answer == "/a", f"connection {number} is locked out: {answer}")
        time.sleep(0.1)


@case()
def new_key_is_used_before_its_service_has_it(control: bool) -> None:
    """A reload brings a key that the service gets only later. In the control it has both keys first, and no request may fail."""
    new = "02" * 32
    Service.keys = [KEY, *[new] * control]
    fleet, ask = start(gateway.serve(Service)), by_http1(8000)
    need(ask("/a", []) == "/a", "Ann is not served")
    key_file(new)
    need(reload(fleet.backends[0]), "the reload is refused")
    if not control:
        answers = [ask("/a", []) for _ in range(2)]
        expect(
            all("Error" in it or "Disconnected" in it for it in answers),
            f"Ann got {answers}",
        )
    Service.keys = [new]
    is_served = (
        ask("/a", []) == "/a"
        or not control
        and until(lambda: ask("/a", []) == "/a", 10)
    )
    expect(is_served, "Ann is not served under the new key")


@case()
def reload_overlooks_a_service_that_checks_no_more(control: bool) -> None:
    """Ann's stream is open. In the control the service is only failing during the reload, which must cost her nothing."""

    class Failing(Service):
        is_failing = False

        def do_GET(self) -> None:
            if self.is_failing and self.path == "/":
                return self.send_error(503)
            super().do_GET()

    Service.keys = [KEY]
    fleet = start(gateway.serve(Failing))
    link = http.client.HTTPConnection(gateway.LOCAL, timeout=30)

    def is_served() -> bool:
        try:
            link.request("GET", "/a")
            return link.getresponse().read() == b"/a"
        except ConnectionError:
            link.close()
            return False

    need(is_served(), "Ann is not served")
    Service.keys, Failing.is_failing = [KEY] * control, control
    need(reload(fleet.backends[0]), "the reload is refused")
    if not control:
        until(lambda: "is refused" in fleet.backends[0].process.log(), 10)
    served = [is_served(), is_served()]
    expect(
        served == [control] * 2, f"her open stream and a new one are served: {served}"
    )


@case()
def new_key_hides_that_a_service_checks_no_more(control: bool) -> None:
    """Ann is amid a body, so her stream keeps the old key. In the control the service only lacks the new one, and her body goes on."""
    Service.keys = [KEY]
    fleet, link = start(gateway.serve(Service)), dial(8000)
    link.sendall(b"POST /a HTTP/1.1\r\nHost: api\r\nContent-Length: 1000\r\n\r\n")
    answer = http.client.HTTPResponse(link)
    answer.begin()
    need(answer.read() == b"/a", "Ann is not served")
    Service.keys = [KEY] * control
    key_file("02" * 32)
    need(reload(fleet.backends[0]), "the reload is refused")
    log = fleet.backends[0].process.log
    need(until(lambda: "is refused" in log(), 10), "the new key passes")
    verdict = "the service checks signatures" if control else "is refused"
    until(lambda: log().count(verdict) == 2, 5)
    link.sendall(b"GET /inner HTTP/1.1\r\nhoming-driver: bob\r\n\r\n")
    try:
        status = link.recv(12)
    except ConnectionError:
        status = b""
    expect(status == b"HTTP/1.1 403" * control, f"Ann's forged request got {status!r}")


@case()
def probe_misjudges_an_http2_service(control: bool) -> None:
    """nginx speaks only HTTP/2 on that port. In the control the server behind it ignores signatures."""
    Service.keys = [KEY] * (not control)
    start(web_servers.behind_nginx(gateway.serve(Service), 8090, "http2"))
    answer = by_http2(8000)("/a", [])
    expect(answer == ("" if control else "/a"), f"Ann got {answer!r}")


@case()
def probe_misjudges_a_grpc_service(control: bool) -> None:
    """It checks in an interceptor, which restores the headers that its library hides, and has no health check. In the control it ignores signatures."""
    python, mode = python_with("grpc"), "ignores" if control else "checks"
    program = manuals_check() + GRPC_SERVICE
    service = Process("service", python, "-c", program, KEY, mode, "8080")
    need(service.line(60), "there is no service")
    start("127.0.0.1:8080")
    answer = run(python, "-c", GRPC_CLIENT, gateway.LOCAL).stdout.strip()
    expect(answer == ("UNAVAILABLE" if control else "ann"), f"Ann got {answer}")
