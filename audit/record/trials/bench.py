"""The fleet, services and clients that the trials share."""

import asyncio
import datetime
import os
import signal
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

from aioquic.tls import SessionTicket
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from rig.process import Process
from rig.up import Up

from .. import plan
from ..node import CONFIG
from ..shell import must, run
from ..stock_link import Broken, Link

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
Trial = Callable[["Bench"], Awaitable[str]]
PUBLIC = "{}:{}".format(*plan.PUBLIC)
STORE = Path("small-disk")


class Service:
    """Hands each connection to the trial, which plays the service itself."""

    def __init__(self, address: tuple[str, int]) -> None:
        self.address = address
        self.waiting: asyncio.Queue[Connection] = asyncio.Queue()
        self.open: list[asyncio.StreamWriter] = []

    async def listen(self) -> None:
        def arrived(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self.open.append(writer)
            self.waiting.put_nowait((reader, writer))

        self.server = await asyncio.start_server(arrived, *self.address, backlog=500)

    def hang_up(self) -> None:
        self.waiting = asyncio.Queue()
        while self.open:
            if not (writer := self.open.pop()).is_closing():
                writer.transport.abort()


class Bench:
    def __init__(self, binary: str) -> None:
        self.binary = binary
        self.tcp, self.web = Service(plan.ECHO_SERVICE), Service(plan.WEB_SERVICE)
        self.links: list[Link] = []

    async def start(self) -> None:
        Path("phones.json").write_text("[]")
        STORE.mkdir()
        await must("mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", str(STORE))
        await asyncio.gather(self.tcp.listen(), self.web.listen())
        self.up = Up(
            *("--listen", PUBLIC, "--threads", "1"),
            *("--forward", "{}:{}".format(*plan.ECHO_SERVICE)),
            *("--http3", "{}:{}".format(*plan.WEB_SERVICE)),
            "--set=forward.proxy_protocol=true",
            "--set=http3.identity=plain",
            "--set=http3.timeout=1s",
            f"--set=courier.photos={STORE.resolve()}",
            f"--set=backend.drain={plan.DRAIN_SECONDS}s",
        )

    def spawn(self, *words: str) -> Process:
        return Process(words[0], self.binary, *words, log=Path("logs", words[0]))

    async def homing(self, *words: str) -> tuple[int, str]:
        return await run(self.binary, *words, "--config", CONFIG)

    def signal_backends(self, number: signal.Signals) -> None:
        for node in self.up.backends:
            os.kill(node.pid, number)

    async def restart_backends(self, *options: str) -> None:
        """Starts them as `fleet.json` says, once they have ended."""
        await asyncio.sleep(0.3)
        for node in self.up.backends:
            node.pid = self.spawn(*node.argv[1:], *options).child.pid
        await asyncio.sleep(1.5)

    async def dial(self, alpn: str, certified: bool = True, **settings: Any) -> Link:
        """A session, once it is confirmed or refused, or has had no answer for 3 s."""
        if certified:
            settings = {
                "certificate": certificate("fleet/client.pem"),
                "private_key": load_pem_private_key(
                    Path("fleet/client.key").read_bytes(), None
                ),
            } | settings
        link = Link(plan.Phone(False, number=1), alpn, **settings)
        self.links.append(link)
        for _ in range(300):
            if link.confirmed.is_set() or link.reason:
                return link
            await asyncio.sleep(0.01)
        link.reason = "no answer"
        return link

    async def ticket(self, alpn: str = "h3") -> SessionTicket:
        """Only a client that proves no certificate gets one."""
        link = await self.dial(alpn, certified=False)
        for _ in range(300):
            if not link.tickets:
                await asyncio.sleep(0.01)
        return link.tickets[0]

    def hang_up(self) -> None:
        while self.links:
            self.links.pop().close()
        self.tcp.hang_up()
        self.web.hang_up()

    async def stop(self) -> None:
        self.up.kill()


@asynccontextmanager
async def running(bench: Bench, *words: str) -> AsyncIterator[None]:
    process = bench.spawn(*words)
    try:
        yield
    finally:
        process.kill()


def certificate(path: str) -> x509.Certificate:
    return x509.load_pem_x509_certificate(Path(path).read_bytes())


def issue(
    like: str, seconds: float
) -> tuple[x509.Certificate, ec.EllipticCurvePrivateKey]:
    """A new key and certificate from the fleet's root, with the names and uses of another."""
    model, key = certificate(like), ec.generate_private_key(ec.SECP256R1())
    root = load_pem_private_key(Path("fleet/ca.key").read_bytes(), None)
    assert isinstance(root, ec.EllipticCurvePrivateKey)
    builder = x509.CertificateBuilder(
        model.issuer,
        model.subject,
        key.public_key(),
        x509.random_serial_number(),
        model.not_valid_before_utc,
        datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds),
        list(model.extensions),
    )
    return builder.sign(root, SHA256()), key


async def reply(link: Link, stream: int) -> str:
    """All that a stream brings, or the error that ends it."""
    try:
        return (await link.read_all(stream)).decode(errors="replace")
    except Broken as error:
        return str(error)


async def ending(reader: asyncio.StreamReader) -> str:
    """How a TCP connection ends."""
    try:
        await reader.read()
    except ConnectionResetError:
        return "reset"
    return "FIN"
