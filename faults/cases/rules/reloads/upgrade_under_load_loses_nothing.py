"""A fleet of a895c637 is upgraded by the changelog's steps, under roaming apps of both releases and stock clients."""

import hashlib
import itertools
import json
import os
import socket
import socketserver
import threading
import time
from collections.abc import Callable
from pathlib import Path

from faults.kit.dispatch import Dispatcher
from rig import bucket, config
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, Node, setting, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING, Process, release
from rig.stock import SOURCE, Stock

OLD = release("a895c637")
NO_VERDICT = "unknown", "backed-up", "no answer"


class Echo(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        try:
            while data := self.request.recv(100):
                self.request.sendall(data)
        except ConnectionError:
            pass


class Roamer(Stock):
    """A stock client of the TCP gateway, whose NAT rebinds after every fifth echo."""

    def run(self) -> None:
        self.quic.configuration.alpn_protocols = ["homing/tcp"]
        self.rebinds = 0
        super().run()

    def receive(self, data: bytes) -> None:
        super().receive(data)
        if not self.awaited and self.echoes // 5 > self.rebinds:
            self.rebinds, old = self.echoes // 5, self.socket
            self.socket = socket.socket(type=socket.SOCK_DGRAM)
            self.socket.bind((SOURCE, 0))
            old.close()


class Driver(Process):
    """An app that sends photos and pings and changes network, and the dispatcher's pushes to it."""

    def __init__(self, load: "Load", name: str, program: Path) -> None:
        self.load, self.name, self.home = load, name, Path(name).absolute()
        self.home.mkdir()
        self.got: list[str] = []
        self.photos: dict[str, str] = {}
        self.answers: dict[str, str] = {}
        probe, fleet = program.with_name("fault-probe"), load.fleet
        login = PUBLIC, fleet.ca, fleet.token(name)
        super().__init__(name, "env", "-C", self.home, probe, "courier", *login)
        self.do("listen", "ping")

    def read(self) -> None:
        assert self.child.stdout
        for line in self.child.stdout:
            if line.startswith("got "):
                self.got.append(line[4:].strip())
            else:
                self.lines.put(line.strip())

    def do(self, *commands: str) -> None:
        for command in commands:
            self.tell(command)
            answer = self.line(40) or ""
            need(answer.startswith("ok"), f"{self.name}, {command}: {answer}")

    def work(self, n: int) -> None:
        photo = os.urandom(30_000)
        (self.home / "photo").write_bytes(photo)
        self.photos[f"p{n}"] = hashlib.sha256(photo).hexdigest()
        self.do(f"send p{n} photo", f"say {n}", *["switch_to lo"] * (n % 4 == 0))

    def push(self, n: int) -> None:
        """Plain, kept and keyed updates take turns. Each is retried until it has a verdict."""
        kinds: list[dict[str, object]] = [{}, {"Keep": 600}, {"Keep": 600, "Key": "k"}]
        ask, result = self.load.dispatcher.ask, "unknown"
        for _ in range(20):
            answer = ask(f"update.{self.name}", f"u{n}", 12, Sequence=n, **kinds[n % 3])
            if (result := answer["result"]) not in NO_VERDICT:
                break
            time.sleep(0.3)
        self.answers[f"u{n}"] = result
        if result == "kept":
            until(lambda: f"u{n}" in self.got, 30)

    def check(self, listed: dict[tuple[str, str], str]) -> None:
        name, load = self.name, self.load
        has_all = until(lambda: self.photos.keys() <= {*self.got}, 30)
        expect(has_all, f"{name} lacks receipts")
        for delivery, digest in self.photos.items():
            expect(listed.get((name, delivery)) == digest, f"{name} lost {delivery}")
        shown = [it for it in self.got if it[0] == "u"]
        odd = {
            body: it for body, it in self.answers.items() if it not in ("read", "kept")
        }
        expect(not odd, f"{name} was connected, but updates got {odd}")
        expect(shown == [*self.answers], f"{name} was shown {shown}")
        pings = [it.data for it in load.pings if it.subject == f"homing.ping.{name}"]
        heard = [int(it) for it in dict.fromkeys(pings) if it.isdigit()]
        expect(heard == [*range(1, len(self.photos) + 1)], f"{name}'s pings: {heard}")
        events = [it.data for it in load.events if it.subject.endswith(f".{name}")]
        announced = {json.loads(it)["delivery"] for it in events}
        expect(announced == {*self.photos}, f"{name}'s photos lack events")
        say(name, "has", len(self.photos), "photos and", len(shown), "updates")


class Load:
    def __init__(self, fleet: Fleet, nats: Nats, programs: list[Path]) -> None:
        self.fleet, self.dispatcher = fleet, Dispatcher(nats.url)
        self.pings = self.dispatcher.follow("ping.*")
        self.events = self.dispatcher.follow("photo.*")
        self.drivers = [Driver(self, f"d{n}", it) for n, it in enumerate(programs)]
        self.is_on = True
        steps = [step for it in self.drivers for step in (it.work, it.push)]
        self.threads = [
            threading.Thread(target=self.repeat, args=[it], daemon=True) for it in steps
        ]
        for thread in self.threads:
            thread.start()

    def repeat(self, step: Callable[[int], None]) -> None:
        for n in itertools.takewhile(lambda _: self.is_on, itertools.count(1)):
            step(n)
            time.sleep(0.25)

    def check(self) -> None:
        self.is_on = False
        for thread in self.threads:
            thread.join()
        photos = sum(len(it.photos) for it in self.drivers)
        until(lambda: len({it.data for it in [*self.events]}) >= photos, 30, 0.2)
        time.sleep(1)
        rows = map(json.loads, self.fleet.homing("photos", "list").stdout.splitlines())
        listed = {(it["driver"], it["delivery"]): it["sha256"] for it in rows}
        for driver in self.drivers:
            driver.check(listed)


def old_fleet(has_bucket: bool = True) -> tuple[Fleet, Nats]:
    nats, fleet = Nats().start(), Fleet(seeds=3, program=OLD)
    service = socketserver.ThreadingTCPServer(("127.0.0.1", 7007), Echo)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    for key, value in {
        "fleet.quorum": 2,
        "dispatch.nats": nats.url,
        "forward.to": "127.0.0.1:7007",
        "forward.anonymous": True,
        "backend.drain": "6s",
    }.items():
        config.put(fleet.config, key, value)
    if has_bucket:
        bucket.start(fleet.config)
        fleet.ledger = Ledger(standby=True)
        config.put(fleet.config, "courier.ledger", fleet.ledger.url())
        fleet.homing("photos", "create")
    for _ in range(3):
        fleet.balancer(*setting("balancer.shared=true"), listen=PUBLIC).argv[0] = OLD
        fleet.backend(program=OLD).set_option("--threads", 2)
    wait_ready(*[it.start() for it in fleet.nodes])
    return fleet, nats


def restart(node: Node, program: Path) -> None:
    expect(node.stop() == 0, f"{node.name} did not drain")
    node.argv[0] = program
    expect(until(node.start().is_ready, 30), f"{node.name} is not ready again")
    say(node.name, "runs", program)


@case()
def upgrade_under_load_loses_nothing(control: bool) -> None:
    """Backends and balancers take turns. The control restarts them on the same release."""
    fleet, nats = old_fleet()
    load = Load(fleet, nats, [OLD, HOMING] * 3)
    fleet.program = OLD if control else HOMING
    for backend, balancer in zip(fleet.backends, fleet.balancers, strict=True):
        restart(backend, fleet.program)
        stock = [Roamer(fleet, ("127.0.0.1", 4433)) for _ in range(4)]
        for it in stock:
            expect(until(lambda: it.echoes, 20), "a stock client gets no session")  # noqa: B023
        restart(balancer, fleet.program)
        time.sleep(3)
        since = time.monotonic() - 2
        expect(all(it.last_echo > since for it in stock), "a stock session broke")
        revoked = load.dispatcher.settle(f"revoke.{backend.name}", Sequence=1)
        expect(revoked == "revoked", f"a revocation got {revoked}")
        for command in ["status"], ["sessions", "d0"], ["keys", "status"], ["check"]:
            done = fleet.homing(*command, check=False)
            expect(done.returncode == 0, f"{command} says {done.stderr}")
    verified = fleet.homing("photos", "verify", check=False)
    expect(verified.returncode == 0, f"verify says {verified}")
    load.check()
