"""The phones that use aioquic. Their courier protocol is written from docs/courier-protocol.md."""

import asyncio
import base64
import hashlib
import hmac
import itertools
import random
import struct
import time
from contextlib import suppress
from pathlib import Path
from typing import TextIO

from aioquic.h3.exceptions import InvalidConnectionStateError as GoneAway

from . import plan
from .notes import note, note_lateness, until_input_closes
from .stock_link import Broken, Link

ALPN = {
    "impostor": "homing/courier",
    "lapsing": "homing/courier",
    "echo": "homing/tcp",
    "photos": "homing/courier",
    "web": "h3",
}
SPOOFED_HEADERS = (
    b"x-forwarded-for",
    b"x_forwarded_for",
    b"forwarded",
    b"x-real-ip",
    b"homing-session",
    b"client-cert",
)


def sign(key: bytes, driver: str, expiry: int) -> bytes:
    def encode(data: bytes) -> bytes:
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    claim = b"v1.%s.%d" % (encode(driver.encode()), expiry)
    return claim + b"." + encode(hmac.digest(key, claim, "sha256"))


def first_key() -> bytes:
    return bytes.fromhex(Path("fleet/token.key").read_text().split()[0])


def say_hello(link: Link, version: int, token: bytes) -> None:
    hello = struct.pack("!BH", version, len(token)) + token
    link.write(0, struct.pack("!BI", 1, len(hello)) + hello)
    link.write(4, b"")


class StockPhone:
    def __init__(self, phone: plan.Phone, stopping: asyncio.Event) -> None:
        self.plan = phone
        self.stopping = stopping
        self.serials = itertools.count(1)
        self.driver = f"driver-{phone.number}"
        self.uploads: list[tuple[str, str]] = []

    def note(self, kind: str, **fields: object) -> None:
        note(kind, phone=self.plan.number, **fields)

    def payload(self, usual: int) -> bytes:
        return random.randbytes(random.randrange(1, max(usual, self.plan.bulk)))

    async def run(self, key_log: TextIO) -> None:
        app, loses_close = getattr(self, self.plan.app), self.plan.loses_close
        while not self.stopping.is_set():
            if self.plan.rushes and not Path("rush").exists():
                await asyncio.sleep(random.uniform(0, 0.1))
                continue
            link = Link(self.plan, ALPN[self.plan.app], key_log)
            with suppress(TimeoutError, Broken, GoneAway):
                await asyncio.wait_for(link.confirmed.wait(), 2)
                await app(link)
            if loses_close:
                link.move(plan.DEAD_NETWORK)
                loses_close = False
            link.close()
        self.note("done")

    async def echo(self, link: Link) -> None:
        stream = f"echo{self.plan.number:04}.{next(self.serials):07}"
        writer = asyncio.create_task(self.write_echo(link, stream))
        try:
            while data := await link.read(0):
                self.note("read", stream=stream, data=data.hex())
            self.note("eof", stream=stream)
        except Broken as error:
            if link.reason:
                self.note("ended", stream=stream, reason=link.reason, t=link.open_until)
            self.note("broke", stream=stream, error=str(error))
        writer.cancel()

    async def write_echo(self, link: Link, stream: str) -> None:
        until = time.time() + self.plan.lifetime
        next_move = time.time() + random.uniform(1.5, 3)
        message = stream.encode()
        if self.plan.listens:
            message += random.randbytes(4000)
        while True:
            if self.plan.moves and time.time() > next_move:
                next_move += random.uniform(1.5, 3)
                if self.plan.heavy:
                    burst = random.randbytes(40_000)
                    self.note("wrote", stream=stream, data=burst.hex())
                    link.write(0, burst)
                self.note("moved", inner=link.move())
            if self.plan.deaf and random.random() < 0.3:
                link.quic.change_connection_id()
            self.note("wrote", stream=stream, data=message.hex())
            link.write(0, message)
            await asyncio.sleep(0.1)
            if self.plan.listens:
                await self.stopping.wait()
            if self.stopping.is_set() or time.time() > until:
                break
            message = self.payload(100)
        self.note("finished", stream=stream)
        link.write(0, b"", finish=True)

    def plan_uploads(self) -> None:
        """A photo under an awkward name, the same again, and a different one under that name.
        Then one of the first few again, which an earlier process may have stored."""
        serial = next(self.serials)
        files = [f"sent/{self.driver}-{serial}{suffix}" for suffix in ("", "-other")]
        for file in files:
            Path(file).write_bytes(self.payload(30_000))
        self.uploads = [(f"../Café %2F/{serial}", files[n]) for n in (0, 0, 1)]
        early = random.randint(1, min(serial, 3))
        file = f"sent/{self.driver}-{early}" + random.choice(["", "-other"])
        self.uploads.append((f"../Café %2F/{early}", file))

    async def photos(self, link: Link) -> None:
        say_hello(link, 1, Path("tokens", self.driver).read_bytes().strip())
        for stream in itertools.count(8, 4):
            if self.stopping.is_set():
                return
            if not self.uploads:
                self.plan_uploads()
            delivery, file = self.uploads[0]
            name, photo = delivery.encode(), Path(file).read_bytes()
            header = bytes([len(name)]) + name + len(photo).to_bytes(8)
            link.write(stream, header + photo, finish=True)
            facts = {"driver": self.driver, "delivery": delivery, "file": file}
            try:
                receipt = await link.read_all(stream)
                self.note("receipt", receipt=receipt.hex(), **facts)
            except Broken as error:
                if link.reason:
                    raise
                self.note("refused", error=str(error), **facts)
            self.uploads.pop(0)
            await asyncio.sleep(0.1)

    async def impostor(self, link: Link) -> None:
        """Says a hello that must be refused, with a photo right behind it."""
        key, now = first_key(), int(time.time())
        hellos = {
            "version": (2, sign(key, self.driver, now + 600)),
            "key": (1, sign(bytes(32), self.driver, now + 600)),
            "expiry": (1, sign(key, self.driver, now - 600)),
        }
        flaw = list(hellos)[next(self.serials) % len(hellos)]
        say_hello(link, *hellos[flaw])
        link.write(8, b"\x01p" + (1).to_bytes(8) + b"x", finish=True)
        with suppress(Broken):
            await link.read(8)
        self.note("turned_away", flaw=flaw, reason=link.reason)
        await asyncio.sleep(2)

    async def lapsing(self, link: Link) -> None:
        """Says hello with a token that is about to expire, and never renews it."""
        since = time.time()
        expiry = int(since) + 3
        say_hello(link, 1, sign(first_key(), self.driver, expiry))
        with suppress(Broken, TimeoutError):
            await asyncio.wait_for(link.read_all(0), 8)
        ended = link.open_until or time.time()
        self.note("lapsed", since=since, expiry=expiry, reason=link.reason, t=ended)

    async def web(self, link: Link) -> None:
        assert link.http
        while not self.stopping.is_set() and link.reason is None:
            path = f"/{self.plan.number}/{next(self.serials)}"
            body = self.payload(8000)
            stream = link.quic.get_next_available_stream_id()
            headers = [
                (b":method", b"POST"),
                (b":scheme", b"https"),
                (b":authority", b"localhost"),
                (b":path", path.encode()),
                (b"content-length", b"%d" % len(body)),
            ] + [(name, b"spoofed") for name in SPOOFED_HEADERS]
            self.note("asked", path=path, digest=hashlib.sha256(body).hexdigest())
            link.http.send_headers(stream, headers)
            link.http.send_data(stream, body, end_stream=True)
            link.flush()
            reply = await link.read_all(stream)
            digest = hashlib.sha256(reply[3:]).hexdigest()
            self.note("answered", path=path, status=reply[:3].decode(), digest=digest)
            await asyncio.sleep(0.2)


async def main(key_log: TextIO) -> None:
    stopping = asyncio.Event()
    lateness = asyncio.create_task(note_lateness("stock phones"))
    async with asyncio.TaskGroup() as group:
        for phone in plan.load().values():
            if not phone.own:
                group.create_task(StockPhone(phone, stopping).run(key_log))
        await until_input_closes()
        stopping.set()
    lateness.cancel()


if __name__ == "__main__":
    with open("stock.keys", "w") as keys:
        asyncio.run(main(keys))
