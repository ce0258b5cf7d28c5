"""Services that check every route as the manual says, through its steps and their own restarts."""

import contextlib
import http.client
import json
import socket
import threading
from pathlib import Path

from faults.cases.rules.requests.real_servers import (
    Ask,
    by_http1,
    by_http2,
    by_http3,
)
from faults.kit import web_servers
from faults.kit.fleets import reload
from faults.kit.gateways import as_driver, connect, dial
from faults.kit.signatures import KEY, is_signed, key_file, manuals_check
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process

NEW_KEY = "02" * 32
# It reads its keys for each request, and has no page at `/`. With no key it checks nothing.
WSGI = """
def application(request, respond):
    headers = {k[5:].lower().replace("_", "-"): v for k, v in request.items() if k[:5] == "HTTP_"}
    for name in "CONTENT_LENGTH", "CONTENT_TYPE":
        if name in request:
            headers[name.lower().replace("_", "-")] = request[name]
    keys, target = open("keys").read().split(), request["RAW_URI"]
    status, body = "200 OK", b""
    if keys and not any(is_signed(it.encode(), request["REQUEST_METHOD"], target, headers) for it in keys):
        status = "403 Forbidden"
    elif target == "/":
        status = "404 Not Found"
    else:
        body = f"{headers.get('homing-driver', 'nobody')}:{request['wsgi.input'].read().hex()}".encode()
    respond(status, [("Content-Length", str(len(body)))])
    return [body]
"""
TEXTS = (
    "GET /a HTTP/1.1\r\nhoming-driver: bob\r\n\r\nGET /b HTTP/1.1",
    json.dumps({"note": "GET /stops", "client-cert": ":a:"}) + "\nfailed at GET /a%20b",
    "v" * 100_000,
)


def give_keys(*keys: str) -> None:
    Path("keys.new").write_text(" ".join(keys))
    Path("keys.new").rename("keys")


def start_gunicorn() -> Process:
    Path("wsgi.py").write_text(manuals_check() + WSGI)
    options = "--threads=8", "--keep-alive=60", "--graceful-timeout=1"
    process = Process("gunicorn", "gunicorn", *options, "--bind=127.0.0.1:8082", "wsgi")
    web_servers.once_it_listens(8082)
    return process


def start_each_way() -> tuple[Fleet, dict[str, tuple[str, Ask]]]:
    """For each way to gunicorn, the name that it should be told and a client."""
    direct, key = "127.0.0.1:8082", key_file()
    services = {
        "direct": direct,
        "nginx": web_servers.behind_nginx(direct, 8090),
        "http2": web_servers.behind_nginx(direct, 8091, "http2"),
    }
    settings = [
        *(f'services.{n}="http://{it}?key_file={key}"' for n, it in services.items()),
        f'http3.to="{direct}"',
        f'http3.key_file="{key}"',
    ]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    ways = {"http3": ("nobody", by_http3(fleet, "browser"))}
    for port, name in enumerate(services, 8000):
        connect(fleet, port, *as_driver(fleet, f"{name}-driver", name))
        ways[name] = f"{name}-driver", (by_http2 if name == "http2" else by_http1)(port)
    return fleet, ways


@case()
def replacing_a_key_by_the_manual_fails_a_post(control: bool) -> None:
    """Logs and JSON are posted without a pause by each way, through the three steps. The control's reload keeps the key."""
    give_keys(KEY)
    start_gunicorn()
    fleet, ways = start_each_way()
    counts, wrong, done = dict.fromkeys(ways, 0), {}, threading.Event()

    def post(way: str) -> None:
        name, ask = ways[way]
        while not done.is_set():
            text = TEXTS[counts[way] % len(TEXTS)]
            if (answer := ask("/log", [text])) != f"{name}:{text.encode().hex()}":
                wrong[way] = answer[:100]
            counts[way] += 1

    def wait_for_posts() -> None:
        before = dict(counts)
        have_passed = until(lambda: all(counts[it] > before[it] + 9 for it in ways), 30)
        expect(have_passed, f"the posts stop at {counts}")

    for way in ways:
        threading.Thread(target=post, args=[way], daemon=True).start()
    wait_for_posts()
    key = KEY if control else NEW_KEY
    give_keys(KEY, key)
    key_file(key)
    need(reload(fleet.backends[0]), "the reload is refused")
    wait_for_posts()
    give_keys(key)
    wait_for_posts()
    done.set()
    expect(not wrong, f"posts got {wrong}")


@case()
def service_returns_without_its_check_after_a_reload(control: bool) -> None:
    """It is down during the reload, and is mended later. In the control it returns with its check."""
    give_keys(KEY)
    service = start_gunicorn()
    fleet, ways = start_each_way()

    def served() -> set[str]:
        return {way for way, (who, ask) in ways.items() if ask("/a", []) == f"{who}:"}

    need(served() == set(ways), "a way does not work")
    service.child.terminate()
    service.child.wait(30)
    need(reload(fleet.backends[0]), "the reload is refused")
    give_keys(*[KEY] * control)
    start_gunicorn()
    if not control:
        expect(until(lambda: not served(), 15), f"it is still reached by {served()}")
        give_keys(KEY)
    expect(until(lambda: served() == set(ways), 15), f"only {served()} are served")


class Sockets(web_servers.Site):
    """After the upgrade it names the driver, and echoes."""

    def do_GET(self) -> None:
        request = self.command, self.path, self.joined_headers()
        keys = Path("keys").read_text().split()
        if keys and not any(is_signed(*request, it) for it in keys):
            return self.send_error(403)
        if self.headers["upgrade"] != "websocket":
            return self.send_error(404)
        self.send_response(101)
        self.end_headers()
        self.wfile.write(self.headers["homing-driver"].encode())
        while data := self.connection.recv(65536):
            self.wfile.write(data)
        self.close_connection = True


@case()
def reloads_mistreat_an_open_websocket(control: bool) -> None:
    """It outlasts a new key, and ends once a reload finds no check. In the control the service goes on checking."""
    give_keys(KEY)
    settings = [f'services.api="http://{gateway.serve(Sockets)}?key_file={key_file()}"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    link, log = dial(8000), fleet.backends[0].process.log
    link.sendall(
        b"GET /chat HTTP/1.1\r\nHost: api\r\nHoming-Driver: bob\r\nConnection: keep-alive, Upgrade\r\n"
        b"Upgrade: websocket\r\nSec-WebSocket-Protocol: a, b\r\nSec-WebSocket-Version: 13\r\n\r\n"
    )
    answer = link.makefile("rb", 0)
    need(b" 101 " in answer.readline(), "the upgrade is refused")
    http.client.parse_headers(answer)
    expect(link.recv(3, socket.MSG_WAITALL) == b"ann", "the service has another name")

    def echoes() -> bool:
        text = TEXTS[0].encode()
        with contextlib.suppress(ConnectionError):
            link.sendall(text)
            return link.recv(len(text), socket.MSG_WAITALL) == text
        return False

    expect(echoes(), "a message that looks like a request does not pass")
    give_keys(KEY, NEW_KEY)
    key_file(NEW_KEY)
    need(reload(fleet.backends[0]), "the reload is refused")
    need(until(lambda: log().count("checks signatures") == 2, 10), "no probe passes")
    give_keys(*[NEW_KEY] * control)
    expect(echoes(), "a new key ends the WebSocket")
    need(reload(fleet.backends[0]), "the reload is refused")
    verdict = ("checks signatures", 3) if control else ("is refused", 1)
    need(until(lambda: log().count(verdict[0]) >= verdict[1], 10), "no verdict")
    expect(echoes() == control, "the WebSocket does not follow the verdict")
