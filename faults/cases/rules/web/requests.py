"""What a bridge passes on is whole, names its true client, or fails plainly. No case has a trigger to leave out."""

import hashlib
import http.client
import itertools
import json
import socket
import struct
from functools import partial

from faults.kit import web
from faults.kit.signatures import key_file
from faults.kit.web import FILE, ORIGIN, Service, head, read_head
from rig.case import case, expect, expect_soon

FORGED = {"x-forwarded-for": "192.0.2.66", "homing-driver": "ann", "x_real_ip": "1"}


def has_seen(what: str) -> bool:
    return what in Service.seen


def ask(link: socket.socket, *fields: str) -> tuple[int, dict[str, str]]:
    link.sendall(head("GET /who", fields))
    answer = http.client.HTTPResponse(link)
    answer.begin()
    return answer.status, json.loads(answer.read() or "{}")


@case()
def web_request_is_changed_on_its_way(control: bool) -> None:
    """The service checks each signature."""
    site = web.Site({"http3.key_file": key_file()})
    digest = hashlib.sha256(FILE).hexdigest()
    for version in "--http1.1", "--http2":
        by = site.by_curl(version, "--interface", "127.0.5.5", "--path-as-is")
        answer = by("GET", "/a/../%2f?b=/c", {**FORGED, "cookie": "d=1"}, b"")
        told = answer.json()
        expect(told["request"] == "GET /a/../%2f?b=/c", f"{version}: {told}")
        expect(told["x-forwarded-for"] == "127.0.5.5", f"{version}: {told}")
        expect(not {"homing-driver", "x_real_ip"} & set(told), f"{version}: {told}")
        expect([told["host"], told["cookie"]] == [web.HOST, "d=1"], f"{told}")
        expect(answer.headers["alt-svc"].startswith('h3=":443"'), f"{answer}")
        expect(by("GET", "/file", {}, b"").body == FILE, f"{version}: a download")
        for more in {}, {"transfer-encoding": "chunked"}, {"expect": "100-continue"}:
            told = by("POST", "/", more, FILE).json()
            expect(told["body"] == digest, f"{version}: an upload with {more}")
        half = by("GET", "/half", {}, b"")
        expect(
            half.status in (0, 502), f"{version}: a cut-off answer looks whole: {half}"
        )
        large = by("GET", "/", {f"h{it}": "1" for it in range(2000)}, b"")
        expect(large.status == 431, f"{version}: a large head gave {large.status}")
    # In HTTP/2, curl itself can fail a request that is refused in the middle of its body.
    refused = site.by_curl("--http1.1")("PATCH", "/", {}, FILE)
    expect(refused.status == 501, f"an early refusal gave {refused}")
    long = site.by_curl("--http1.1")("GET", "/", {"cookie": "a" * 65_500}, b"")
    expect(long.status == 431, f"a long head gave {long.status}")
    expect(site.curl("--http1.0", f"{ORIGIN}/file").body == FILE, "HTTP/1.0 fails")

    for number, framing in enumerate(
        ["Content-Length: 9", "Transfer-Encoding: chunked"]
    ):
        with site.tls() as link:
            link.sendall(head(f"POST /{number}", [framing]) + b"1\r\na\r\n")
            expect_soon(partial(has_seen, f"/{number}"), "a request's start")
        expect_soon(partial(has_seen, f"cut /{number}"), "a body's cut")
        expect(f"whole /{number}" not in Service.seen, "a cut-off body looks whole")

    # In HTTP/2, a POST with no length, and then a reset that names no error.
    fields = b"\x83\x87\x04\x02/2\x01\x01a"
    frames = [(4, 0, 0, b""), (1, 4, 1, fields), (0, 0, 1, b"a"), (3, 0, 1, bytes(4))]
    *start, reset = (
        struct.pack(">IBI", len(it) << 8 | kind, flags, stream) + it
        for kind, flags, stream, it in frames
    )
    with site.tls() as link:
        link.sendall(b"".join([b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", *start]))
        expect_soon(partial(has_seen, "/2"), "a request's start")
        link.sendall(reset)
        expect_soon(partial(has_seen, "cut /2"), "a body's cut")
    expect("whole /2" not in Service.seen, "a cancelled body looks whole")

    for path, status in ("/chat", 101), ("/who", 502):
        answer_head, link = site.chat(path=path)
        expect(f" {status} " in answer_head, f"an upgrade gave {answer_head}")
        if status == 101:
            expect("s3pPLMBiTxaQ9kYGzzhZRbK+xOo=" in answer_head, answer_head)
            heard = [web.message(link), web.echo(link, "hello")]
            expect(heard == ["nobody", "hello"], f"a chat gave {heard}")
        link.close()
    expect_soon(lambda: "cut /chat" in Service.seen, "the chat's end")
    expect_soon(lambda: not site.backend.metric("homing_sessions "), "no sessions", 120)


@case()
def web_client_behind_a_proxy_has_a_wrong_address(control: bool) -> None:
    """One proxy names its client in the PROXY protocol. Another sends two clients' requests on one connection."""
    settings = {
        "http3.identity": "plain",
        "bridge.proxy_protocol_from": ["127.0.3.1"],
        "bridge.forwarded_for_from": ["127.0.3.2"],
    }
    site = web.Site(settings)
    header = b"PROXY TCP6 2001:db8::7 2001:db8::1 1000 443\r\n"
    _, told = ask(site.tls(header, "127.0.3.1"), "X-Forwarded-For: 192.0.2.66")
    expect(told["x-forwarded-for"] == "2001:db8::7", f"the service was told {told}")
    try:
        site.tls(header, "127.0.3.3")
        expect(False, "a stranger's PROXY header is taken")
    except OSError:
        pass
    link, sessions = site.tls(source="127.0.3.2"), dict[str, str]()
    for client in "192.0.2.1", "192.0.2.2", "192.0.2.1":
        _, told = ask(link, f"X-Forwarded-For: 192.0.2.66, {client}")
        expect(told["x-forwarded-for"] == client, f"the service was told {told}")
        owner = sessions.setdefault(told["homing-session"], client)
        expect(owner == client, "two clients share a session")
    expect(ask(link)[0] == 400, "a request that names no client is served")


@case()
def slow_web_clients_stay_for_ever(control: bool) -> None:
    """They stop in a head, in a body, in an answer, and between requests. A quiet chat must outlast them."""
    site = web.Site({"http3.identity": "none", "bridge.web_timeout": "2s"})
    _, chat = site.chat()
    expect(web.message(chat) == "nobody", "the chat does not begin")
    links = [site.tls() for _ in range(4)]
    links[0].sendall(head("GET /who") + b"GET /next HTTP/1.1\r\nHo")
    links[1].sendall(head("POST /slow", ["Content-Length: 9"]) + b"1")
    links[2].sendall(head("GET /endless"))
    ask(links[3])
    answer = read_head(links[1])
    expect(" 408 " in answer, f"a stalled body gave {answer!r}")
    clients = "homing_bridge_web_clients"
    expect_soon(lambda: site.bridge.metric(clients) == 1, "only the chat")
    expect(web.echo(chat, "hello") == "hello", "the quiet chat was cut")


@case()
def web_clients_take_all_of_a_bridge(control: bool) -> None:
    """One address opens all the connections that it can, and reads none of their endless answers."""
    limits = {"bridge.max_web_clients": 50, "bridge.web_memory_mib": 4}
    site, links = web.Site({"http3.identity": "none", **limits}), []
    for _ in range(60):
        links.append(link := site.tls(source="127.0.5.5"))
        link.sendall(head("GET /who"))
        if not read_head(link):
            break
    expect(len(links) == 41, f"one address has {len(links) - 1} of 50 connections")
    expect(site.curl(f"{ORIGIN}/who").status == 200, "another client is refused")
    for link in links[:-1]:
        link.sendall(head("GET /endless"))
    closed = 'homing_bridge_closed_total{reason="full"}'
    expect_soon(lambda: site.bridge.metric(closed) > 25, "the hogs to go")
    expect(site.curl(f"{ORIGIN}/file").body == FILE, "a download fails")


@case()
def rate_limit_passes_for_a_check_of_signatures(control: bool) -> None:
    """The service ignores signatures, and answers 429 and 200 in turn, as a probe's first pair would have it."""
    count = itertools.count()
    statuses = list[int]()

    class Limited(Service):
        def do_GET(self) -> None:
            statuses.append(status := 200 if next(count) % 2 else 429)
            self.send_response(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

    site = web.Site({"http3.key_file": key_file()}, Limited)
    expect_soon(lambda: len(statuses) > 12, "some probes")
    expect(site.curl(ORIGIN).status == 503, "the service gets requests")
    log = site.backend.process.log()
    expect("the service checks signatures" not in log, "the service has passed")
