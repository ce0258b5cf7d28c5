"""Clients that come by each way in, and a service that never stops talking to them."""

import contextlib
import itertools
import socket
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
)

from faults.kit.gateways import connect
from rig import gateway
from rig.case import need
from rig.fleet import PUBLIC, Fleet
from rig.process import ROOT, Probe, Process, Word

PORTS = itertools.count(8000)


class Ticker(gateway.Web):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        with contextlib.suppress(OSError):
            while self.wfile.write(b"."):
                time.sleep(0.2)


class Credential:
    """A client's certificate, or without an `issuer` a root."""

    def __init__(
        self, name: str, expiry: float, issuer: "Credential | None" = None
    ) -> None:
        self.key = ec.generate_private_key(ec.SECP256R1())
        self.name = x509.Name.from_rfc4514_string(f"CN={name}")
        start, end = (
            datetime.fromtimestamp(it, UTC) for it in (time.time() - 60, expiry)
        )
        signer = issuer or self
        draft = x509.CertificateBuilder(
            signer.name, self.name, self.key.public_key(), 1
        )
        draft = draft.not_valid_before(start).not_valid_after(end)
        draft = draft.add_extension(x509.BasicConstraints(not issuer, None), True)
        self.pem = draft.sign(signer.key, hashes.SHA256()).public_bytes(Encoding.PEM)


def secret(name: str, contents: bytes) -> Path:
    file = Path(name).absolute()
    file.touch(0o600)
    file.write_bytes(contents)
    return file


class Visitor:
    """One session by the way `service`, `forward` or `http3`, or a phone's that will `ping` or `upload`."""

    def __init__(
        self, fleet: Fleet, way: str, token: str, credential: Credential | None
    ) -> None:
        self.way, self.port, self.link = way, next(PORTS), None
        self.app = (
            Probe("bare-courier", PUBLIC, fleet.ca, token)
            if way in ("ping", "upload")
            else None
        )
        if self.app:
            return
        options: list[Word] = []
        if credential:
            key = credential.key.private_bytes(
                Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()
            )
            options += "--cert", secret(f"{self.port}.pem", credential.pem)
            options += "--key", secret(f"{self.port}.key", key)
        if way == "service":
            options += (
                "--service",
                "api",
                "--token-file",
                secret(f"{self.port}.token", token.encode()),
            )
        if way == "http3":
            words = ROOT / "faults/kit/http3_port.py", PUBLIC, self.port, fleet.ca
            client = Process("http3", sys.executable, "-P", *words, *options[1::2])
            need(client.line(60), "the HTTP/3 client did not start")
        else:
            connect(fleet, self.port, *options)
        self.link = self.ask()

    def ask(self) -> socket.socket:
        link = socket.socket()
        with contextlib.suppress(ConnectionError):
            link.connect(("127.0.0.1", self.port))
            link.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
        return link

    def opens_a_stream(self, seconds: float) -> bool:
        if self.app:
            command = "ping" if self.way == "ping" else f"upload {time.time_ns()}"
            return self.app.does(command, seconds)
        with self.ask() as link:
            return hears(link, seconds)

    def keeps_its_stream(self, seconds: float) -> bool:
        """A phone has no stream to a service, so it repeats its one act."""
        if not self.link:
            return self.opens_a_stream(seconds)
        while hears(self.link, 0):
            pass
        return hears(self.link, seconds)


def hears(link: socket.socket, seconds: float) -> bool:
    link.settimeout(seconds)
    try:
        return bool(link.recv(65536))
    except OSError:
        return False
