"""Ann sends bodies that are made to pass for requests, to real servers. Bob asks for a page after each."""

import http.client
import json
import random
from collections.abc import Callable
from pathlib import Path

from faults.kit import gateways, web_servers
from faults.kit.gateways import as_driver, connect, python_with
from faults.kit.signatures import is_signed, key_file
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process, run

ROUNDS = 40
FORGED = [
    "homing-driver: boss",
    "Homing_Driver :boss",
    "client-cert:\r\n :boss:",
    "x-forwarded-for: boss",
    "X-Real-IP: boss",
    "homing-session: boss",
    "homing-signature: 1.boss",
]
# Takes a target and a body's chunks, and gives the answer.
Ask = Callable[[str, list[str]], str]


def hostile(rng: random.Random, control: bool) -> list[str]:
    head = f"{rng.choice(['GET', 'POST'])} /inner HTTP/1.1\r\nHost: api\r\n"
    forged = f"{head}{rng.choice(FORGED)}\r\n"
    bodies = [f"{head}\r\n", f"{head}rest: ", f"{forged}\r\n", f"{forged}rest: "]
    body = "" if control else rng.choice([*bodies, "password=tulip-42"])
    cut = rng.choice([0, rng.randint(0, len(body))])
    return [it for it in (body[:cut], body[cut:]) if it]


def by_http1(port: int) -> Ask:
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=60)

    def ask(target: str, chunks: list[str]) -> str:
        parts = [it.encode() for it in chunks]
        body = iter(parts) if len(parts) > 1 else b"".join(parts) or None
        try:
            link.request("POST" if parts else "GET", target, body)
            return link.getresponse().read().decode()
        except (OSError, http.client.HTTPException) as error:
            link.close()
            return repr(error)

    return ask


def by_http2(port: int) -> Ask:
    def ask(target: str, chunks: list[str]) -> str:
        body = ["--data-binary", "".join(chunks)] * bool(chunks)
        url = f"http://127.0.0.1:{port}{target}"
        return run(
            "curl", "-s", "--http2-prior-knowledge", *body, url, check=False
        ).stdout

    return ask


def by_http3(fleet: Fleet, name: str) -> Ask:
    program = Path(gateways.__file__).with_name("http3_client.py")
    client = Process(name, python_with("aioquic"), program, PUBLIC, fleet.ca)
    need(client.line(60), "a client has no session")

    def ask(target: str, chunks: list[str]) -> str:
        method = "POST" if chunks else "GET"
        client.tell(
            json.dumps({"method": method, "path": target, "body": "".join(chunks)})
        )
        return str(json.loads(client.line(60) or "{}")["body"])

    return ask


def clients(services: dict[str, str], is_signed: bool = False) -> dict[str, list[Ask]]:
    """Ann's and Bob's, for each service. HTTP/3 leads to the first. With no key, the headers are plain."""
    signed = {"key_file": key_file(), "probe": web_servers.PROBE}
    choice = signed if is_signed else {"identity": "plain"}
    query = "&".join(f"{name}={it}" for name, it in choice.items())
    settings = [
        *(f'services.{name}="http://{it}?{query}"' for name, it in services.items()),
        f'http3.to="{next(iter(services.values()))}"',
        *(f'http3.{name}="{it}"' for name, it in choice.items()),
    ]
    fleet, ports = (
        Fleet().start(1, 1, PUBLIC, HOMING, settings),
        iter(range(8000, 8050)),
    )
    found = {"http3": [by_http3(fleet, it) for it in ("ann", "bob")]}
    for name in services:
        for driver, port in zip(("ann", "bob"), ports, strict=False):
            connect(fleet, port, *as_driver(fleet, driver, name))
            found.setdefault(name, []).append(
                (by_http2 if name == "http2" else by_http1)(port)
            )
    return found


def careful() -> dict[str, str]:
    """The servers that skip a body which their handler leaves unread."""
    return {name: it for name, it in web_servers.start().items() if name != "python"}


def proxied(servers: dict[str, str]) -> dict[str, str]:
    """HTTP/2 leads to the first."""
    services = {
        name: web_servers.behind_nginx(it, 8090 + n)
        for n, (name, it) in enumerate(servers.items())
    }
    first = next(iter(servers.values()))
    return {**services, "http2": web_servers.behind_nginx(first, 8099, "http2")}


def play(
    pairs: dict[str, list[Ask]],
    control: bool,
    draw: Callable[[random.Random, bool], list[str]] = hostile,
    rounds: int = ROUNDS,
) -> dict[str, str]:
    """For each way, an answer that Bob got in place of his page."""
    rng, wrong = random.Random(1), {}
    for way, (ann, bob) in pairs.items():
        need(bob("/bob/first", []) == "/bob/first", f"{way} does not work")
        for n in range(rounds):
            ann(f"/ann/{n}", draw(rng, control))
            if (answer := bob(f"/bob/{n}", [])) != f"/bob/{n}":
                wrong[way] = answer
    return wrong


def expect_no_forgery(is_believed: Callable[[str, str, dict[str, str]], bool]) -> None:
    believed = [it for it in web_servers.seen() if is_believed(*it)]
    expect(len(believed) >= 4 * ROUNDS, f"only {len(believed)} requests were believed")
    for _, target, headers in believed:
        owner = target.split("/")[1]
        is_true = owner != "inner" and headers.get("homing-driver", owner) == owner
        expect(is_true and "boss" not in str(headers), f"{target} came with {headers}")


@case()
def bodies_pass_for_requests_at_real_servers(control: bool) -> None:
    """Each is reached directly, and has a key. In the control Ann sends no body."""
    wrong = play(clients(web_servers.start(), is_signed=True), control)
    expect(not wrong, f"Bob got {wrong}")
    expect_no_forgery(is_signed)


@case()
def bodies_forge_plain_identities(control: bool) -> None:
    """The servers that the manual calls safe for plain headers are reached directly. In the control Ann sends no body."""
    wrong = play(clients(careful()), control)
    expect(not wrong, f"Bob got {wrong}")
    expect_no_forgery(lambda *_: True)


@case()
def bodies_forge_identities_behind_nginx(control: bool) -> None:
    """The headers are plain, so the servers are those that take no body for a request. In the control Ann sends none."""
    wrong = play(clients(proxied(careful())), control)
    expect(not wrong, f"Bob got {wrong}")
    expect_no_forgery(lambda *_: True)


@case()
def bodies_forge_signatures_behind_nginx(control: bool) -> None:
    """The services have a key. In the control Ann sends no body."""
    pairs = clients(proxied(web_servers.start()), is_signed=True)
    play(pairs, control)
    expect_no_forgery(is_signed)
    answer = pairs["node"][0]("/ann/log", ["homing-driver: boss"])
    expect(answer == "/ann/log", f"a body was refused: {answer}")


@case()
def closing_service_loses_an_uploads_answer(control: bool) -> None:
    """Node answers before it has a large body, and the client reads only once it has sent that. The control's is small."""
    ann, _ = clients(web_servers.start())["node"]
    for _ in range(10):
        answer = ann("/ann/video", ["v" * (10 if control else 12_000_000)])
        expect(answer == "/ann/video", f"Ann got {answer}")


class Reader(web_servers.Site):
    def do_POST(self) -> None:
        self.rfile.read(
            int(self.headers["content-length"] or len("1\r\na\r\n0\r\n\r\n"))
        )
        self.do_GET()


@case()
def honest_headers_fail_the_signature(control: bool) -> None:
    """curl sends repeated, empty and unusual headers, with and without nginx. In the control it sends none."""
    python = gateway.serve(Reader)
    services = {
        "direct": python,
        "nginx": web_servers.behind_nginx(python, 8090),
        "http2": web_servers.behind_nginx(python, 8091, "http2"),
    }
    clients(services, is_signed=True)
    odd = (
        "Tag: a",
        "tag:  b ",
        "Cookie: a=1",
        "Cookie: b=2",
        "Empty;",
        "Name: Zoë",
        "TE: trailers",
    )
    bodies: tuple[list[str], ...] = (
        [],
        ["-d", "a"],
        ["-d", "a", "-HTransfer-Encoding: chunked"],
        ["-d", "a", "-HExpect: 100-continue"],
    )
    for port, version in (8000, "1.1"), (8002, "1.1"), (8004, "2-prior-knowledge"):
        for body in bodies:
            headers = [f"-H{it}" for it in odd if not control]
            run(
                "curl",
                "-s",
                f"--http{version}",
                *headers,
                *body,
                f"http://127.0.0.1:{port}/a?b=%20",
            )
    need(len(web_servers.seen()) >= 12, "not every request arrived")
    refused = [it for it in web_servers.seen() if not is_signed(*it)]
    expect(not refused, f"these fail the check: {refused}")


@case()
def repeated_header_fails_the_signature(control: bool) -> None:
    """gunicorn joins its values with a bare comma, and Node adds a space. The control sends it once."""
    clients(web_servers.start(), is_signed=True)
    headers = ["-HAccept: a/b, c/d", *["-HAccept: e/f"] * (not control)]
    for port in 8000, 8002, 8004:
        run("curl", "-s", *headers, f"http://127.0.0.1:{port}/a")
    need(len(web_servers.seen()) == 3, "not every request arrived")
    refused = [it for it in web_servers.seen() if not is_signed(*it)]
    expect(not refused, f"these fail the check: {refused}")
