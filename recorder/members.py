"""The processes of a site. All that is done to one is noted in the record."""

import itertools
import json
import random
import re
import shutil
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from time import monotonic as now
from time import sleep

from rig import fleet, network
from rig.process import HOMING, Process, Server, Word, run

WATCHED = r"^homing_(dropped_packets\S*|dispatch_dropped\S*|key_epoch|sessions|forwarded_packets\S*) (\S+)"


class Notes:
    def __init__(self, folder: Path) -> None:
        self.folder, self.file = folder, (folder / "faults.jsonl").open("w")
        self.lock, self.numbers = threading.Lock(), itertools.count()

    def add(self, kind: str, /, **rest: object) -> None:
        with self.lock:
            line = json.dumps({"e": kind, "t": now(), **rest})
            print(line, file=self.file, flush=True)

    @contextmanager
    def span(self, kind: str, *nodes: str, **rest: object) -> Iterator[None]:
        """A fault that is in force for a while."""
        number = next(self.numbers)
        self.add("begin", number=number, kind=kind, nodes=nodes, **rest)
        yield
        self.add("end", number=number)

    def count(self, source: str, kind: str) -> int:
        """How many events of a kind an app has written so far."""
        text = (self.folder / f"{source}.jsonl").read_text()
        return len(re.findall(rf'"e": ?"{kind}"', text))


class Member:
    def __init__(self, notes: Notes, name: str, server: Server) -> None:
        self.notes, self.name, self.server = notes, name, server
        server.name, server.log_file = name, notes.folder / f"{name}.log"

    def start(self) -> None:
        self.notes.add("start", node=self.name)
        self.started = now()
        self.server.launch()

    def kill(self) -> None:
        self.notes.add("kill", node=self.name)
        self.server.kill()
        self.notes.add("killed", node=self.name)

    @contextmanager
    def paused(self) -> Iterator[None]:
        with self.notes.span("pause", self.name):
            self.server.pause()
            yield
            self.server.resume()

    @contextmanager
    def dead(self) -> Iterator[None]:
        with self.notes.span("down", self.name):
            self.kill()
            yield
            self.start()


class Node(Member):
    """A balancer or a backend, on a machine of its own. All read one folder of settings and secrets."""

    server: fleet.Node

    def __init__(
        self, notes: Notes, home: Path, switch: network.Switch, role: str, index: int
    ) -> None:
        self.is_backend, self.index = role == "backend", index
        self.ip, name = f"10.0.{int(self.is_backend)}.{index + 1}", f"{role}{index}"
        self.machine = switch.plug(f"f-{name}", self.ip)
        self.later_subnets = itertools.count(2)
        self.status, self.is_ready = "", False
        argv: list[Word] = [*self.machine.enter, HOMING, role]
        server = fleet.Node(home, name, self.tunnel, *argv, shares_files=True)
        super().__init__(notes, name, server)
        self.old_state = server.folder / "old"

    @property
    def tunnel(self) -> str:
        return f"{self.ip}:{5000 if self.is_backend else 4434}"

    def install(self, program: Path) -> None:
        """It runs from the next start."""
        self.server.argv[len(self.machine.enter)] = program

    def start(self) -> None:
        """Each start draws its number of threads."""
        self.server.set_option("--threads", random.randint(1, 2 + self.is_backend))
        self.server.set_option("--tunnel", self.tunnel)
        self.server.set_option("--admin", f"{self.ip}:{self.server.admin}")
        super().start()

    def new_machine(self) -> None:
        """A backend's old address falls silent for good. It gets a new one, and an empty disk."""
        old, self.ip = self.ip, f"10.0.{next(self.later_subnets)}.{self.index + 1}"
        self.machine.sh(f"""echo 1 >/proc/sys/net/ipv4/conf/eth0/promote_secondaries
            ip address add {self.ip}/16 dev eth0; ip address del {old}/16 dev eth0""")
        self.swap_disk("empty")

    def get(self, path: str) -> tuple[int, str]:
        return network.get(self.ip, self.server.admin, path, 0.3)

    def wait_ready(self) -> bool:
        since = now()
        while (answer := self.get("/ready"))[0] != 200 and now() < since + 25:
            sleep(0.05)
        kind = "ready" if answer[0] == 200 else "never_ready"
        self.notes.add(kind, node=self.name, since=since, said=answer[1])
        return answer[0] == 200

    def keep_copy(self) -> None:
        # A running node's temporary files come and go.
        run("cp", "-a", self.server.state, self.old_state, check=False)

    def swap_disk(self, disk: str) -> None:
        self.notes.add("disk", node=self.name, disk=disk)
        if disk != "same":
            shutil.rmtree(self.server.state, ignore_errors=True)
        if disk == "old":
            shutil.copytree(self.old_state, self.server.state)

    def drain(self, ask: Callable[[], bool] = lambda: False) -> None:
        """It gets a signal, unless `ask` has it drain in another way."""
        self.notes.add("drain", node=self.name)
        child = self.server.process.child
        if not ask():
            child.terminate()
        with suppress(subprocess.TimeoutExpired):
            child.wait(100)
        self.notes.add("drained", node=self.name, code=child.poll())
        if child.poll() is None:
            self.kill()

    def watch(self, reroute: Callable[[], None]) -> None:
        """The router's health check, and Prometheus."""
        for turn in itertools.count():
            code, status = self.get("/ready")
            if status != self.status:
                self.notes.add("state", node=self.name, said=status)
            self.status, self.is_ready = status, code == 200
            reroute()
            if code and turn % 5 == 0 and (metrics := self.get("/metrics"))[0]:
                found = re.findall(WATCHED, metrics[1], re.MULTILINE)
                values = {name: float(it) for name, it in found if float(it)}
                self.notes.add("metrics", node=self.name, values=values)
            sleep(0.15)


class App:
    """It takes cues on its input, and writes its part of the record."""

    def __init__(self, folder: Path, name: str, *argv: Word) -> None:
        self.folder, self.name, self.argv = folder, name, argv
        self.start()

    def start(self) -> None:
        log, output = (self.folder / f"{self.name}.{it}" for it in ("log", "jsonl"))
        self.process = Process(self.name, *self.argv, log=log, output=output)

    def cue(self, line: str) -> None:
        with suppress(BrokenPipeError, ValueError):
            self.process.tell(line)

    def kill(self) -> None:
        with suppress(BrokenPipeError):
            self.process.kill()

    def end(self) -> int:
        assert self.process.child.stdin
        with suppress(BrokenPipeError):
            self.process.child.stdin.close()
        return self.process.child.wait()
