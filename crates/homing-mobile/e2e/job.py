"""A phone and the Python dispatcher do the courier's whole job while things go wrong.

    rig/run job.py APP...

The fleet is the stock binary, with NATS, Garage and PostgreSQL. The app takes commands on its input and prints
what happens, in whichever language it is written. `run` builds it, and starts this.
"""

import asyncio
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import nats
from nats.aio.client import Client

from rig import depot, gateway
from rig.bucket import Garage
from rig.case import expect, expect_soon
from rig.nats import Nats
from rig.network import Device, Mend, resolve
from rig.process import ROOT, sh
from rig.up import Up

PUBLIC_IP = "192.0.2.1"
HOSTS = f"{PUBLIC_IP} fleet.test"
NATS = "nats://127.0.0.1:4222"
DRIVER = "ann"
ROUTE = f"route for {DRIVER}"
# A photo takes half a second to go up, so every fault meets one on its way.
PHOTO_BYTES, UPLINK = 500_000, "8mbit"


class Program:
    """A process, and the lines that it and its earlier runs have printed."""

    def __init__(self, name: str, *argv: str) -> None:
        self.name, self.argv = name, argv
        self.lines: list[str] = []
        self.start()

    def start(self) -> None:
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(self.argv, stdin=pipe, stdout=pipe, text=True)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self) -> None:
        for line in self.process.stdout or []:
            print(f"{self.name}: {line}", end="", file=sys.stderr)
            self.lines.append(line.rstrip("\n"))

    def tell(self, *commands: str) -> None:
        for command in commands:
            print(command, file=self.process.stdin, flush=True)

    def said(self, prefix: str) -> list[str]:
        lines = [line for line in self.lines if line.startswith(f"{prefix} ")]
        return [line.removeprefix(f"{prefix} ") for line in lines]

    def expect(self, line: str, since: int = 0) -> None:
        expect_soon(lambda: line in self.lines[since:], f"{self.name} to say {line!r}")

    def ask(self, command: str, answer: str) -> None:
        since = len(self.lines)
        self.tell(command)
        self.expect(answer, since)


async def settle(client: Client, driver: str, update: str, sequence: int) -> bool:
    """Retries an update until it is read or void, and says whether it was read."""
    subject, headers = f"homing.update.{driver}", {"Homing-Sequence": str(sequence)}
    while True:
        with suppress(nats.errors.Error):
            answer = await client.request(subject, update.encode(), 3, headers=headers)
            result: str = json.loads(answer.data)["result"]
            if result in ("read", "superseded"):
                return result == "read"
        await asyncio.sleep(0.05)


async def push(updates: list[str]) -> None:
    """Pushes each update until the phone has read it, with a new sequence only once one is void."""
    client = await nats.connect(NATS)
    for update in updates:
        is_read = False
        while not is_read:
            is_read = await settle(client, DRIVER, update, time.time_ns() // 1000)
            await asyncio.sleep(0.05)
    await client.close()


async def push_bursts(driver: str, has_ended: Callable[[], bool]) -> list[str]:
    """Pushes updates eight at a time and then "end", and gives those that were read. One that stays unknown holds it up."""
    client, read = await nats.connect(NATS), list[str]()
    for _ in range(80):
        first = time.time_ns() // 1000
        burst = range(first, first + 8)
        fates = await asyncio.gather(
            *(settle(client, driver, str(n), n) for n in burst)
        )
        read += (str(n) for n, is_read in zip(burst, fates, strict=True) if is_read)
    while not has_ended():
        headers = {"Homing-Sequence": str(time.time_ns() // 1000)}
        with suppress(nats.errors.Error):
            await client.request(f"homing.update.{driver}", b"end", 3, headers=headers)
        await asyncio.sleep(0.05)
    await client.close()
    return read


class Job:
    def __init__(self, app: list[str]) -> None:
        self.folder = folder = Path.cwd()
        self.is_kotlin, self.may_repeat = "PhoneKt" in app, 0
        self.updates: list[str] = []
        self.pings: list[str] = []
        self.photos: dict[str, bytes] = {}
        self.start_services()
        self.token = folder / "token"
        self.token.write_text("not a token")
        # The courier is given no roots, so it must find the fleet's among the platform's.
        launch = *self.make_networks(), "env", f"SSL_CERT_FILE={self.fleet.ca}"
        arguments = ["fleet.test:443", str(folder / "phone"), str(self.token), DRIVER]
        self.phone = Program("phone", *launch, *app, *arguments)

    def start_services(self) -> None:
        resolve(HOSTS)
        sh(f"ip address add {PUBLIC_IP} dev lo")
        Nats().start()
        ways = f"--listen={PUBLIC_IP}:443", f"--forward={gateway.serve(gateway.Echo)}"
        [store] = Garage(1).nodes
        self.fleet = Up("--threads=1", *ways, f"--nats={NATS}", bucket=store)
        self.files = self.fleet.home
        dispatcher = str(ROOT / "examples/dispatcher.py")
        self.dispatcher = Program("dispatcher", sys.executable, dispatcher, NATS)
        self.dispatcher.expect("listening")

    def make_networks(self) -> list[str]:
        self.device = Device("wifi", "cell")
        for link in self.device.links:
            shaper = f"tbf rate {UPLINK} burst 32k latency 100ms"
            self.device.sh(f"tc qdisc add dev {link} root {shaper}")
        return self.device.enter

    def file(self, data: bytes) -> Path:
        path = self.folder / os.urandom(8).hex()
        path.write_bytes(data)
        return path

    def work_through(self, fault: Callable[[], None], name: str = "") -> None:
        """Starts three photos, makes the fault, and then waits for those and more pings and updates."""
        name, started = name or fault.__name__, time.monotonic()
        for number in range(3):
            delivery = f"{name}-{number}"
            photo = self.photos[delivery] = random.Random(delivery).randbytes(
                PHOTO_BYTES
            )
            self.phone.ask(f"photo {delivery} {self.file(photo)}", f"queued {delivery}")
        time.sleep(0.2)
        unconfirmed = len(self.photos) - len(self.phone.said("receipt"))
        fault()
        messages = [f"{name}-{number}" for number in range(10)]
        self.phone.tell(*(f"ping {ping}" for ping in messages))
        asyncio.run(asyncio.wait_for(push(messages), 60))
        self.pings += messages
        self.updates += messages
        self.phone.expect(f"update {messages[-1]}")
        for ping in messages:
            self.dispatcher.expect(f"ping {DRIVER} {ping}")
        for delivery in self.photos:
            self.phone.expect(f"receipt {delivery}")
            self.dispatcher.expect(f"photo {DRIVER} {delivery}")
        print(
            f"{name}: {unconfirmed} photos were under way, and all was done in {time.monotonic() - started:.1f} s"
        )

    def log_in(self) -> None:
        self.phone.tell("up wifi 2", "up cell 1")
        self.phone.expect("token refused")
        self.token.write_text(self.fleet.token(DRIVER))
        self.dispatcher.expect(f"route {DRIVER} read")
        # The app reads events and updates side by side, so it may tell of either first.
        expect_soon(lambda: self.phone.said("connected"), "the phone's session")
        first = self.phone.said("connected")[0]
        expect(first.endswith(" on wifi"), f"the session is {first}")

    def wifi_is_lost(self) -> None:
        self.device.leave("wifi")
        self.phone.ask("down wifi", "moved cell")

    def wifi_returns(self) -> None:
        self.device.join("wifi")
        self.phone.ask("up wifi 2", "moved wifi")

    def wifi_goes_silent(self) -> None:
        since = len(self.phone.lines)
        sh("tc qdisc add dev to-wifi root pfifo limit 0")
        self.phone.expect("moved cell", since)

    def backend_is_killed(self) -> None:
        """Another backend takes over, and this one stays dead."""
        busiest = max(self.fleet.backends, key=lambda it: it.metric("homing_sessions "))
        os.kill(busiest.pid, signal.SIGKILL)

    def app_is_killed(self) -> None:
        self.phone.process.kill()
        self.phone.reader.join()
        # The app says a receipt before it confirms it, so the last may come again.
        self.may_repeat = len(self.phone.said("receipt"))
        self.phone.start()
        self.phone.tell("up wifi 2", "up cell 1", "wake")

    def shut_down(self) -> None:
        since = len(self.dispatcher.lines)
        assert self.phone.process.stdin
        self.phone.process.stdin.close()
        expect(self.phone.process.wait(60) == 0, "the app did not shut down cleanly")
        self.dispatcher.expect(f"departed {DRIVER}", since)
        self.phone.reader.join()

    def restart(self, *commands: str) -> None:
        since = len(self.dispatcher.lines)
        self.phone.start()
        self.phone.tell(*commands)
        self.dispatcher.expect(f"route {DRIVER} read", since)

    def visit_depots(self) -> None:
        def work_behind(name: str, mend: Mend, *commands: str) -> None:
            """Wi-Fi is the only network, and must carry the app's first session by TCP."""
            self.restart("up wifi 2", *commands)
            self.phone.ask("state", "on wifi by tcp")
            self.work_through(lambda: None, name)
            self.shut_down()
            mend()

        self.shut_down()
        work_behind("firewall", depot.block_udp("wifi"))
        resolve("")
        for name, has_password in ("proxy", False), ("proxy_with_password", True):
            squid = depot.Squid("10.1.0.1", HOSTS, has_password)
            work_behind(name, squid.enforce("wifi"), f"proxy wifi {squid.url}")
        resolve(HOSTS)
        allow_udp = depot.block_udp("wifi")
        work_behind("nginx", depot.Nginx(self.fleet).enforce("wifi"))
        allow_udp()
        self.restart("up wifi 2")
        self.phone.ask("up cell 1\ncharging", "standby cell")

    def try_streams_and_mistakes(self) -> None:
        data = self.file(random.Random(0).randbytes(PHOTO_BYTES))
        chain, key = (self.files / name for name in ("client.pem", "client.key"))
        identity = self.file(chain.read_bytes() + key.read_bytes())
        self.phone.ask(f"echo {data} {self.files}/ca.pem {identity}", "echo same")
        self.phone.ask(f"echo {data} {chain} {identity}", "echo untrusted")
        self.phone.ask(f"photo {'x' * 65} {data}", "invalid photo")
        taken = next(iter(self.photos))
        self.phone.ask(f"photo {taken} {data}", f"refused {taken} conflict")
        self.phone.ask("items", "items done")
        status = self.fleet.homing("photos", "read", DRIVER, "stop", "status")
        expect(status == b"left", f"the ledger has the status {status!r}")
        if self.is_kotlin:
            token = self.fleet.token("bob")
            self.phone.ask(f"cancel bob {token}", "cancelled bob")
            self.dispatcher.expect("photo bob backlog-59")
            events = list(dict.fromkeys(self.dispatcher.said("photo bob")))
            backlog = [f"backlog-{number}" for number in range(60)]
            expect(events == backlog, f"photos' events are out of order: {events}")
            self.push_through_shutdowns("bob")

    def push_through_shutdowns(self, driver: str) -> None:
        started = time.monotonic()
        bursts = push_bursts(driver, lambda: "shown end" in self.phone.lines)
        read = asyncio.run(asyncio.wait_for(bursts, 120))
        shown = [update for update in self.phone.said("shown") if update.isdigit()]
        expect(shown == read, f"{read} were read, but {shown} were shown")
        print(
            f"shutdowns: {len(read)} updates were shown and read in {time.monotonic() - started:.1f} s"
        )

    def check_everything(self) -> None:
        self.phone.ask("list", "waiting ")
        self.shut_down()

        updates = self.phone.said("update")
        own = [update for update in updates if update != ROUTE]
        expect(own == self.updates, f"updates were not read once and in order: {own}")
        routes = self.dispatcher.said(f"route {DRIVER}").count("read")
        expect(
            updates.count(ROUTE) == routes, "a route was not read as often as reported"
        )
        pings = self.dispatcher.said(f"ping {DRIVER}")
        expect(
            list(dict.fromkeys(pings)) == self.pings,
            f"pings were lost or out of order: {pings}",
        )
        receipts = self.phone.said("receipt")
        last, following = (receipts + [""])[self.may_repeat - 1 :][:2]
        if last == following and last.startswith("app_is_killed"):
            del receipts[self.may_repeat]
        expect(receipts == list(self.photos), "a receipt came twice or out of turn")
        for delivery, photo in self.photos.items():
            stored = self.fleet.homing("photos", "read", DRIVER, delivery)
            expect(stored == photo, f"the store has other bytes for {delivery}")
        print(
            f"phone: {len(own)} updates and {routes} routes were read once, {len(self.pings)} pings arrived"
            f" ({len(pings) - len(self.pings)} twice), and {len(self.photos)} photos are in the store"
        )


def main(app: list[str]) -> None:
    job = Job(app)
    job.log_in()
    session = job.phone.said("connected")[-1]
    for move in job.wifi_is_lost, job.wifi_returns, job.wifi_goes_silent:
        job.work_through(move)
    sh("tc qdisc del dev to-wifi root")
    job.work_through(job.backend_is_killed)
    expect(job.phone.said("connected")[-1] != session, "the wrong backend was killed")
    job.work_through(job.app_is_killed)
    job.try_streams_and_mistakes()
    job.visit_depots()
    job.check_everything()


if __name__ == "__main__":
    main(sys.argv[1:])
