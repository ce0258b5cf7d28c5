"""The three clients behind one interface. Updates and pings are timed one way, and photos until their receipts."""

import asyncio
import itertools
import random
import socket
import threading
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import nats
from link import Conditions, Link
from nats.aio.msg import Msg

from rig import gateway
from rig.nats import Nats
from rig.network import Device
from rig.process import Probe, Process
from rig.up import Up

PUBLIC_IP, ADDRESS, BARE_PORT = "192.0.2.1", "fleet.test:443", 80
# What takes more seconds than this is shown as `inf`.
PATIENCE = 40
NAMES = (f"m{number}" for number in itertools.count())
PHOTOS = {size: random.Random(size).randbytes(size) for size in (250_000, 2_500_000)}

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Site:
    """The fleet, with a dispatcher on NATS for couriers, and a service for `homing connect` and bare TCP."""

    async def start(self) -> None:
        self.awaited: dict[str, asyncio.Future[float]] = {}
        self.lines: dict[str, asyncio.StreamWriter] = {}
        for size, photo in PHOTOS.items():
            Path(str(size)).write_bytes(photo)
        url = Nats().start().url
        self.service = await asyncio.start_server(self.serve, "0.0.0.0", BARE_PORT)
        self.fleet = Up.at(
            PUBLIC_IP, f"--nats={url}", f"--forward=127.0.0.1:{BARE_PORT}"
        )
        self.nats = await nats.connect(url)
        await self.nats.subscribe("homing.ping.*", cb=self.hear_ping)
        await self.nats.subscribe("homing.arrived.*", cb=self.greet)

    async def time(
        self, send: Callable[[str], Awaitable[None]], name: str = ""
    ) -> float:
        """Has a message of a new name sent, and gives the seconds until it has arrived."""
        name, began = name or next(NAMES), time.monotonic()
        arrival = self.awaited[name] = asyncio.Future[float]()
        await send(name)
        await asyncio.wait([arrival], timeout=PATIENCE)
        return arrival.result() - began if arrival.done() else float("inf")

    def arrived(self, text: str, at: float | None = None) -> None:
        if arrival := self.awaited.pop(text.strip(".\n"), None):
            arrival.set_result(at or time.monotonic())

    async def hear_ping(self, ping: Msg) -> None:
        self.arrived(ping.data.decode())

    async def greet(self, arrival: Msg) -> None:
        driver = arrival.subject.split(".")[2]
        await self.push(driver, driver)

    async def push(self, driver: str, text: str) -> None:
        headers = {"Homing-Sequence": str(time.time_ns() // 1000)}
        await self.nats.publish(
            f"homing.update.{driver}", text.encode(), "nobody", headers
        )

    async def serve(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """A connection carries photos, each after its size, or begins with a driver's name."""
        try:
            first = (await reader.readline()).decode().strip()
            while first.isdigit():
                assert await reader.readexactly(int(first)) == PHOTOS[int(first)]
                writer.write(b"stored\n")
                first = (await reader.readuntil()).decode().strip()
            self.lines[first] = writer
            writer.write(f"{first}\n".encode())
            await self.hear(reader)
        except (OSError, EOFError):
            writer.close()

    async def hear(self, reader: asyncio.StreamReader) -> None:
        async for line in reader:
            self.arrived(line.decode())


class Phone:
    client: Process

    def __init__(
        self, site: Site, number: int, wifi: Conditions, cell: Conditions | None
    ) -> None:
        self.site, self.number, self.driver, self.device = (
            site,
            number,
            next(NAMES),
            Device(),
        )
        self.wifi = Link(self.device, "wifi", 1, number, wifi)
        self.cell = Link(self.device, "cell", 2, number, cell) if cell else None

    async def start(self, is_charging: bool) -> float:
        """Gives the seconds until its first update."""
        raise NotImplementedError

    async def send_update(self, text: str) -> None:
        raise NotImplementedError

    async def send_ping(self, text: str) -> None:
        raise NotImplementedError

    async def photo(self, size: int) -> float:
        raise NotImplementedError

    def stop(self) -> None:
        self.client.kill()

    async def update(self) -> float:
        return await self.site.time(
            lambda name: self.send_update(name.ljust(1000, "."))
        )

    async def ping(self) -> float:
        return await self.site.time(lambda name: self.send_ping(name.ljust(200, ".")))

    async def dial(self, address: str) -> Connection:
        connection = await asyncio.to_thread(self.device.dial, address)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return await asyncio.open_connection(sock=connection)

    async def photo_by_tcp(self, size: int, connection: Connection) -> float:
        reader, writer = connection
        began = time.monotonic()
        writer.write(b"%d\n%b" % (size, PHOTOS[size]))
        done, _ = await asyncio.wait(
            [asyncio.create_task(reader.readuntil())], timeout=PATIENCE
        )
        return (
            time.monotonic() - began if done and done.pop().result() else float("inf")
        )


class Library(Phone):
    """The Rust courier, which asks the system whether it is on battery."""

    probe = "courier"

    def introduce(self, is_charging: bool) -> list[str]:
        return ["stand_by cell"] * bool(self.cell)

    async def start(self, is_charging: bool) -> float:
        fleet, loop = self.site.fleet, asyncio.get_running_loop()
        token = await asyncio.to_thread(fleet.token, self.driver)
        Path(self.driver).mkdir(exist_ok=True)

        def read(client: Process) -> None:
            while line := client.lines.get():
                news = line.removeprefix("got "), time.monotonic()
                loop.call_soon_threadsafe(self.site.arrived, *news)

        async def launch(_: str) -> None:
            enter = (
                *self.device.enter,
                "env",
                "-C",
                self.driver,
                f"DRIVER={self.driver}",
            )
            self.client = Probe(self.probe, ADDRESS, fleet.ca, token, enter=enter)
            self.client.tell("\n".join([*self.introduce(is_charging), "listen"]))
            threading.Thread(target=read, args=[self.client], daemon=True).start()

        return await self.site.time(launch, self.driver)

    async def send_update(self, text: str) -> None:
        await self.site.push(self.driver, text)

    async def send_ping(self, text: str) -> None:
        self.client.tell(f"say {text}")

    async def photo(self, size: int) -> float:
        async def send(name: str) -> None:
            self.client.tell(f"send {name} ../{size}")

        return await self.site.time(send)


class Bindings(Library):
    """The calls that Kotlin and Swift get, made from Rust."""

    probe = "app"

    def introduce(self, is_charging: bool) -> list[str]:
        networks = [f"up wifi 2 {PUBLIC_IP}"] + [f"up cell 1 {PUBLIC_IP}"] * bool(
            self.cell
        )
        return ["charging"] * is_charging + networks + ["open"]


class Connect(Phone):
    """Messages share one connection through `homing connect`, and each photo has another."""

    async def start(self, is_charging: bool) -> float:
        cache = f"XDG_CACHE_HOME={Path(self.driver).absolute()}"
        words = self.site.fleet.home, ADDRESS, (*self.device.enter, "env", cache)
        self.client = await asyncio.to_thread(gateway.connect, *words)

        async def greet(name: str) -> None:
            reader, self.line = await self.dial(gateway.LOCAL)
            self.listening = asyncio.create_task(self.site.hear(reader))
            await self.send_ping(name)

        return await self.site.time(greet, self.driver)

    def stop(self) -> None:
        self.listening.cancel()
        self.client.kill()

    async def send_update(self, text: str) -> None:
        self.site.lines[self.driver].write(f"{text}\n".encode())

    async def send_ping(self, text: str) -> None:
        self.line.write(f"{text}\n".encode())

    async def photo(self, size: int) -> float:
        return await self.photo_by_tcp(size, await self.dial(gateway.LOCAL))
