"""A fleet whose bridge serves web clients, a service that tells what it was sent, and clients of each protocol."""

import base64
import contextlib
import hashlib
import itertools
import json
import random
import socket
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import ClassVar

from faults.kit import gateways, signatures, tools
from rig import config, gateway
from rig.case import need
from rig.fleet import PUBLIC, wait_ready
from rig.network import resolve
from rig.process import Process, Word, run

HOST, BRIDGE = "fleet.test", "127.0.2.1"
ORIGIN = f"https://{HOST}"
FILE = random.Random(1).randbytes(4_000_000)
NUMBERS = itertools.count()


class Service(gateway.Web):
    """It echoes a WebSocket's messages. Any other answer but `/file` and `/endless` describes its request."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    seen: ClassVar[list[str]] = []

    def log_message(self, format: str, *args: object) -> None:
        pass

    def handle(self) -> None:
        self.path = ""
        try:
            super().handle()
        except ConnectionError:
            self.seen.append(f"cut {self.path}")

    def body(self) -> bytes:
        if "transfer-encoding" not in self.headers:
            return self.exactly(int(self.headers.get("content-length", 0)))
        chunks = []
        while size := int(self.rfile.readline() or self.exactly(1), 16):
            chunks.append(self.exactly(size + 2)[:-2])
        self.rfile.readline()
        return b"".join(chunks)

    def exactly(self, size: int) -> bytes:
        if len(data := self.rfile.read(size)) < size:
            raise ConnectionError
        return data

    def do_GET(self) -> None:
        headers = {name.lower(): value for name, value in self.headers.items()}
        if "homing-signature" in headers and not signatures.is_signed(
            self.command, self.path, headers
        ):
            return self.send_error(403)
        self.seen.append(self.path)
        if self.path == "/chat":
            return self.chat(headers)
        if self.path == "/file":
            return self.reply(FILE)
        if self.path == "/endless":
            self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
            while True:
                self.wfile.write(b"10000\r\n" + bytes(0x10000) + b"\r\n")
        if self.path == "/half":
            self.close_connection = True
            self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
            self.wfile.write(b"4\r\nhalf\r\n")
            return
        digest = hashlib.sha256(self.body()).hexdigest()
        self.seen.append(f"whole {self.path}")
        told = {**headers, "request": f"{self.command} {self.path}", "body": digest}
        self.reply(json.dumps(told).encode(), "application/json")

    do_POST = do_PUT = do_GET

    def chat(self, headers: dict[str, str]) -> None:
        """Its first message is who it takes the client for."""
        text = headers["sec-websocket-key"] + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
        accept = base64.b64encode(hashlib.sha1(text.encode()).digest()).decode()
        head = f"HTTP/1.1 101 Yes\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: {accept}\r\n\r\n"
        name = headers.get("homing-driver", "nobody").encode()
        self.wfile.write(head.encode() + bytes([0x81, len(name)]) + name)
        self.close_connection = True
        while True:
            kind, size = self.exactly(2)
            mask, data = self.exactly(4), self.exactly(size & 127)
            data = bytes(a ^ b for a, b in zip(data, itertools.cycle(mask)))
            self.wfile.write(bytes([kind, len(data)]) + data)


@dataclass
class Answer:
    status: int
    headers: dict[str, str]
    body: bytes

    def json(self) -> dict[str, str]:
        return dict(json.loads(self.body))


# A method, a path, headers and a body.
Ask = Callable[[str, str, dict[str, str], bytes], Answer]


class Site(tools.Site):
    """`settings` go into the file of every node. The bridge is at `HOST`."""

    def __init__(
        self,
        settings: Mapping[str, object],
        service: type[gateway.Web] = Service,
        dispatch: bool = False,
    ) -> None:
        resolve(f"{BRIDGE} {HOST}")
        self.settings = {"http3.to": gateway.serve(service), **settings}
        super().__init__(dispatch)
        self.bridge = self.fleet.bridge()
        wait_ready(self.bridge.start())

    def start(self) -> None:
        for key, value in self.settings.items():
            config.put(self.fleet.config, key, value)
        wait_ready(self.backend.start(), *self.fleet.balancers)

    def curl(self, *words: Word) -> Answer:
        """Its status is 0 if curl has failed."""
        body = Path(f"body{next(NUMBERS)}")
        report = "-o", body, "-w", "%{http_code} %{header_json}", "-sS", "-m", 60
        done = run("curl", "--cacert", self.fleet.ca, *report, *words, check=False)
        status, headers = done.stdout.split(" ", 1)
        if done.returncode:
            return Answer(0, {}, done.stderr.encode())
        named = {name: ", ".join(it) for name, it in json.loads(headers).items()}
        return Answer(int(status), named, body.read_bytes() if body.exists() else b"")

    def by_curl(self, *options: str) -> Ask:
        def ask(method: str, path: str, headers: dict[str, str], body: bytes) -> Answer:
            words: list[Word] = ["-X", method, *options, ORIGIN + path]
            if method != "GET":
                (file := Path(f"sent{next(NUMBERS)}")).write_bytes(body)
                words += ["--data-binary", f"@{file}"]
            for name, value in {"content-type": "", **headers}.items():
                words += ["-H", f"{name}: {value}".strip()]
            return self.curl(*words)

        return ask

    def by_http3(self) -> Ask:
        program = Path(gateways.__file__).with_name("http3_client.py")
        python = gateways.python_with("aioquic")
        client = Process("http3", python, program, PUBLIC, self.fleet.ca)
        need(client.line(60), "a client has no session")

        def ask(method: str, path: str, headers: dict[str, str], body: bytes) -> Answer:
            fields = list(headers.items())
            if method != "GET" and not body:
                fields.append(("content-length", "0"))
            text = body.decode("latin1")
            request = {"method": method, "path": path, "headers": fields, "body": text}
            client.tell(json.dumps(request))
            it = json.loads(client.line(60) or "{}")
            status = int(it["status"] or 0)
            return Answer(status, dict(it["headers"]), it["body"].encode("latin1"))

        return ask

    def clients(self) -> dict[str, Ask]:
        by_tcp = {it: self.by_curl(f"--{it}") for it in ("http1.1", "http2")}
        return {**by_tcp, "http3": self.by_http3()}

    def tls(self, first: bytes = b"", source: str = "127.0.0.1") -> ssl.SSLSocket:
        tcp = socket.create_connection((BRIDGE, 443), 60, (source, 0))
        tcp.sendall(first)
        context = ssl.create_default_context(cafile=self.fleet.ca)
        context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
        return context.wrap_socket(tcp, server_hostname=HOST)

    def chat(self, *fields: str, path: str = "/chat") -> tuple[str, ssl.SSLSocket]:
        """Asks for a WebSocket, and gives the answer's head."""
        upgrade = "Connection: Upgrade", "Upgrade: websocket"
        key = "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==", "Sec-WebSocket-Version: 13"
        link = self.tls()
        link.sendall(head(f"GET {path}", [*upgrade, *key, *fields]))
        return read_head(link), link


def head(start: str, fields: Sequence[str] = ()) -> bytes:
    return "\r\n".join([f"{start} HTTP/1.1", f"Host: {HOST}", *fields, "", ""]).encode()


def read_head(link: socket.socket) -> str:
    text = b""
    with contextlib.suppress(ConnectionError):
        while not text.endswith(b"\r\n\r\n") and (byte := link.recv(1)):
            text += byte
    return text.decode()


def message(link: socket.socket) -> str | None:
    """`None` once the WebSocket has ended."""
    with (
        contextlib.suppress(ConnectionError, ssl.SSLError),
        link.makefile("rb", 0) as it,
    ):
        if it.read(1):
            size = (it.read(1) or b"\0")[0]
            return b"".join(it.read(1) or b"" for _ in range(size)).decode()
    return None


def echo(link: socket.socket, text: str) -> str | None:
    with contextlib.suppress(ConnectionError, ssl.SSLError):
        link.sendall(bytes([0x81, 128 | len(text), 0, 0, 0, 0]) + text.encode())
    return message(link)


def patient(ask: Ask) -> Ask:
    """Repeats a request while it gets 503, as the manual says to."""

    def again(method: str, path: str, headers: dict[str, str], body: bytes) -> Answer:
        end = time.monotonic() + 60
        while (
            answer := ask(method, path, headers, body)
        ).status == 503 and time.monotonic() < end:
            time.sleep(0.2)
        return answer

    return again


def bearing(token: str) -> dict[str, str]:
    return {"authorization": f"Bearer {token}"}
