"""Drivers who work without a pause, and the record by which to judge that nothing of theirs was lost."""

import hashlib
import http.client
import itertools
import json
import os
import socket
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.kit.dispatch import Dispatcher
from rig.case import expect, say, until
from rig.fleet import Fleet
from rig.gateway import Web
from rig.process import Process, Word
from rig.stock import SOURCE, Stock

PUBLIC = "192.0.2.1", 4433
ADDRESS = f"{PUBLIC[0]}:{PUBLIC[1]}"
PORTS = itertools.count(8000)


class Routine:
    """Repeats a step with the numbers from 1. `end` raises whatever stopped it."""

    def __init__(self, step: Callable[[int], None]) -> None:
        self.is_ending, self.done = threading.Event(), 0
        self.outcome = ThreadPoolExecutor(1).submit(self.repeat, step)

    def repeat(self, step: Callable[[int], None]) -> None:
        while not self.is_ending.wait(0.25) and threading.main_thread().is_alive():
            step(self.done + 1)
            self.done += 1

    def reach(self, goal: int) -> None:
        until(lambda: self.done >= goal or self.outcome.done(), 45)
        if self.outcome.done():
            self.outcome.result()
        expect(self.done >= goal, "a driver's work has stopped")

    def end(self) -> None:
        self.is_ending.set()
        self.outcome.result()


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

    def __init__(
        self, name: str, token: str, program: Path, fleet: Fleet, by: Dispatcher
    ) -> None:
        self.name, self.home, self.dispatcher = name, Path(name).absolute(), by
        self.home.mkdir()
        self.got: list[str] = []
        self.photos: dict[str, str] = {}
        self.pings: list[bytes] = []
        self.updates: list[str] = []
        probe = program.with_name("fault-probe"), "courier", ADDRESS, fleet.ca, token
        super().__init__(name, "env", "-C", self.home, *probe)
        self.do("listen")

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
            answer = self.line(40) or "no answer"
            expect(answer.startswith("ok"), f"{self.name}, {command}: {answer}")

    def ping(self, verb: str = "ping") -> None:
        """Waits for its confirmation. Each has another length."""
        self.do(f"{verb} {len(self.pings) + 1}")
        self.pings.append(b"\7" * (len(self.pings) + 1))

    def work(self, n: int) -> None:
        photo = os.urandom(30_000)
        (self.home / "photo").write_bytes(photo)
        self.photos[f"p{n}"] = hashlib.sha256(photo).hexdigest()
        self.do(f"send p{n} photo", f"say {n}", *["switch_to lo"] * (n % 4 == 0))
        self.pings.append(str(n).encode())
        self.ping()

    def push(self, n: int) -> None:
        """Plain, kept and keyed updates take turns."""
        kinds: list[dict[str, object]] = [{}, {"Keep": 600}, {"Keep": 600, "Key": "k"}]
        subject, body = f"update.{self.name}", f"u{n}"
        result = self.dispatcher.settle(subject, body, Sequence=n, **kinds[n % 3])
        expect(result in ("read", "kept"), f"{self.name}'s {body} got {result}")
        expect(until(lambda: body in self.got, 30), f"{self.name} lacks {body}")
        self.updates.append(body)

    def check_what_it_got(self) -> None:
        has_all = until(lambda: self.photos.keys() <= {*self.got}, 30)
        expect(has_all, f"{self.name} lacks receipts")
        shown = [it for it in self.got if it[0] == "u"]
        expect(shown == self.updates, f"{self.name} was shown {shown}")
        say(self.name, "has", len(self.photos), "photos and", len(shown), "updates")

    def check_events(
        self, events: list[tuple[str, bytes]], since: tuple[int, int]
    ) -> None:
        """`events` has subjects and bodies, and may lack the first so many pings and photos."""

        def bodies(kind: str) -> list[bytes]:
            subject = f"homing.{kind}.{self.name}"
            return [*dict.fromkeys(body for it, body in events if it == subject)]

        pings, due = bodies("ping"), self.pings[since[0] :]
        is_whole = len(pings) >= len(due) and pings == self.pings[-len(pings) :]
        heard = [int(it) if it.isdigit() else len(it) for it in pings]
        expect(is_whole, f"of {self.name}'s {len(self.pings)} pings there are {heard}")
        announced = {json.loads(it)["delivery"] for it in bodies("photo")}
        lacking = {*[*self.photos][since[1] :]} - announced
        expect(not lacking, f"{self.name}'s {lacking} lack events")


class Names(Web):
    """Answers with the caller's name and the request's body."""

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["content-length"]))
        self.reply(f"{self.headers['homing-driver']} ".encode() + body)

    def log_message(self, format: str, *args: object) -> None:
        pass


class Desk(Process):
    """`homing connect` to a named service. With a `bridge`, its UDP goes to a closed port."""

    def __init__(
        self, name: str, service: str, program: Path, fleet: Fleet, bridge: str = ""
    ) -> None:
        self.name, self.port = name, next(PORTS)
        token = Path(f"{name}.token")
        if not token.exists():
            token.touch(0o600)
            token.write_text(fleet.token(name))
        way = [f"{PUBLIC[0]}:9", "--bridge", bridge] if bridge else [ADDRESS]
        login: list[Word] = ["--ca", fleet.ca, "--token-file", token]
        place = "--service", service, "--listen", f"127.0.0.1:{self.port}"
        super().__init__(name, program, "connect", *way, *login, *place)
        until(lambda: self.lines.qsize() or not self.is_running(), 30)

    def is_served(self, body: str = "hello") -> bool:
        """A request may fail, but an answer must be right."""
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=20)
        try:
            link.request("POST", "/", body)
            answer = link.getresponse().read().decode()
        except (OSError, http.client.HTTPException) as error:
            say(self.name, "is not served:", repr(error))
            return False
        finally:
            link.close()
        expect(answer == f"{self.name} {body}", f"{self.name} got {answer!r}")
        return True

    def work(self, n: int) -> None:
        expect(self.is_served(str(n)), f"{self.name}'s request {n} failed")
