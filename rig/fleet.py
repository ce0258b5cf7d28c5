"""A fleet of real processes on loopback addresses."""

import http.client
import itertools
import shutil
import signal
import subprocess
import tomllib
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Self

from rig import bucket, config, postgres, xdp
from rig.case import need, until
from rig.process import EXAMPLES, HOMING, Server, Word, run

ADMIN_PORTS = itertools.count(9000)
# A backend that echoes every stream.
ECHO = EXAMPLES / "own_handler"
PUBLIC = "127.0.0.1:4433"


def setting(*pairs: str) -> list[str]:
    return [word for pair in pairs for word in ("--set", pair)]


def total(metrics: str, name: str) -> float:
    """The sum of the series that start with `name`."""
    lines = metrics.splitlines()
    return sum(float(it.split()[-1]) for it in lines if it.startswith(name))


class Node(Server):
    """Unless it `shares_files`, it has its own, as on its own machine, and only the store is shared."""

    def __init__(
        self,
        home: Path,
        name: str,
        tunnel: str,
        *argv: Word,
        admin_ip: str = "127.0.0.1",
        threads: int = 1,
        shares_files: bool = False,
    ) -> None:
        self.ip, self.admin_ip = tunnel.split(":")[0], admin_ip
        self.admin = next(ADMIN_PORTS)
        self.folder = home.with_name(f"{home.name}-{name}")
        self.config = (home if shares_files else self.folder) / "homing.toml"
        self.state = self.folder / "state"
        if shares_files:
            argv = *argv, "--state", self.state
        else:
            shutil.copytree(home, self.folder, ignore=shutil.ignore_patterns("photos"))
            (self.folder / "photos").symlink_to(home / "photos")
        super().__init__(name, *argv, "--config", self.config, "--threads", threads)
        self.argv += ["--tunnel", tunnel, "--admin", f"{admin_ip}:{self.admin}"]

    def set_option(self, option: str, value: Word) -> None:
        """Changes one of its options, for its next start."""
        self.argv[self.argv.index(option) + 1] = value

    def is_up(self) -> bool:
        """It has bound its sockets. Balancers that do so at once can collide."""
        return "started" in self.process.log()

    def grade(self) -> str:
        """A balancer's word for a router: ready, degraded or unfit, or a state that gets no traffic."""
        return self.get("/ready")[1]

    def lose_state(self) -> None:
        shutil.rmtree(self.state)

    def get(self, path: str) -> tuple[int, str]:
        link = http.client.HTTPConnection(self.admin_ip, self.admin, timeout=10)
        try:
            link.request("GET", path)
            answer = link.getresponse()
            return answer.status, answer.read().decode().strip()
        finally:
            link.close()

    def is_ready(self) -> bool:
        return self.get("/ready")[0] == 200

    def metric(self, name: str) -> float:
        return total(self.get("/metrics")[1], name)


def addresses(nodes: Iterable[Node]) -> list[str]:
    return [it.ip for it in nodes]


def wait_ready(*nodes: Node) -> None:
    for node in nodes:
        need(until(node.is_ready, 30), f"{node.name} says {node.get('/ready')}")


def drain(*nodes: Node) -> None:
    for node in nodes:
        node.signal(signal.SIGTERM)
    for node in nodes:
        need(node.process.child.wait(20) == 0, f"{node.name} did not drain")


class Fleet:
    """Balancer N is 127.0.0.N inside the fleet, and backend N is 127.0.1.N.

    For nodes elsewhere, give the balancers' tunnel addresses as `seeds`, and the backends' `network`.
    `endpoints` are those of a bucket that runs already, and `folder` is a store outside the fleet's files.
    `balancers` may run at once, which gives the quorum. By default they are the seeds, or all that start first.
    `program` may be the last release, which then makes the files and runs the commands.
    """

    def __init__(
        self,
        seeds: int | Sequence[str] = 1,
        name: str = "fleet",
        on_minio: bool = False,
        on_service: bool = False,
        ledger: postgres.Ledger | None = None,
        network: str = "127.0.1.0/24",
        endpoints: Sequence[str] = (),
        folder: Path | None = None,
        balancers: int | None = None,
        program: Path = HOMING,
    ) -> None:
        self.program = program
        self.home = Path(name).absolute()
        self.ca, self.config = self.home / "ca.pem", self.home / "homing.toml"
        self.balancers: list[Node] = []
        self.backends: list[Node] = []
        self.bridges: list[Node] = []
        # A second fleet has the same addresses, on other ports.
        self.port = 4434 if name == "fleet" else 4435
        if isinstance(seeds, int):
            seeds = [f"{xdp.balancer_ip(n)}:{self.port}" for n in range(1, seeds + 1)]
        init: list[Word] = ["--dir", self.home, "--backend-network", network]
        self.stated, self.is_stated = balancers or len(seeds), bool(balancers)
        if program == HOMING:
            init += ["--balancers", self.stated]
        for seed in seeds:
            init += ["--balancer", seed]
        for host in ("localhost", "127.0.0.1", "192.0.2.1", "fleet.test"):
            init += ["--name", host]
        run(program, "init", *init)
        if not network.startswith("127."):
            # The rig's namespaces have no default route.
            config.put(self.config, "balancer.routes_to", ["127.0.0.1"])
        if folder:
            config.put(self.config, "courier.photos", folder)
        if on_minio:
            self.minio = bucket.start(self.config)
        if on_service:
            bucket.name_in(self.config)
        if endpoints:
            bucket.name_in(self.config, endpoints[0])
        if program == HOMING and (on_minio or on_service or endpoints):
            ledger = ledger or postgres.Ledger()
        self.ledger = ledger
        if ledger:
            config.put(self.config, "courier.ledger", ledger.url())
        self.homing("photos", "create")
        for other in endpoints[1:]:
            self.homing("photos", "create", f"--set=courier.s3.endpoint={other}")

    @property
    def nodes(self) -> list[Node]:
        return self.balancers + self.backends + self.bridges

    def homing(
        self, *words: str, check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        if self.program != HOMING and self.ledger and len(self.ledger.servers) > 1:
            # A command of cf46680e fails unless it happens to see a commit wait, which on busy cores it may not.
            # This spares it the look. The server still makes each of its commits wait.
            url = tomllib.loads(self.config.read_text())["courier"]["ledger"]
            words = *words, f"--set=courier.ledger={url}&standby=none"
        return run(self.program, *words, "--config", self.config, check=check)

    def token(self, driver: str = "ann") -> str:
        return self.homing("token", driver).stdout.strip()

    def balancer(self, *more: str, listen: str | None = None) -> Node:
        """Its public address is 127.0.9.N:4433, unless `listen` gives another."""
        n = len(self.balancers) + 1
        argv = "balancer", "--listen", listen or f"127.0.9.{n}:4433", *more
        tunnel = f"{xdp.balancer_ip(n)}:{self.port}"
        node = Node(self.home, f"balancer{n}", tunnel, HOMING, *argv)
        if xdp.IS_ON and not listen:
            node.argv = [*xdp.balancer(n).enter, *node.argv]
            node.argv += setting(f"balancer.xdp=xdp{n}")
            node.admin_ip = node.ip
            node.set_option("--admin", f"{node.ip}:{node.admin}")
        self.balancers.append(node)
        return node

    def backend(self, *more: str, program: Path = ECHO) -> Node:
        n = len(self.backends) + 1
        tunnel = f"127.0.1.{n}:{5000 + self.port - 4434}"
        node = Node(self.home, f"backend{n}", tunnel, program, "backend", *more)
        if self.ledger:
            config.put(node.config, "courier.ledger", self.ledger.url(n))
        self.backends.append(node)
        return node

    def bridge(self, *more: str) -> Node:
        """Bridge N is 127.0.2.N, and listens there on port 443."""
        n = len(self.bridges) + 1
        ip = f"127.0.2.{n}"
        argv: list[Word] = [HOMING, "bridge", "--listen", f"{ip}:443", *more]
        self.bridges.append(
            Node(self.home, f"bridge{n}", f"{ip}:{self.port}", *argv, admin_ip=ip)
        )
        return self.bridges[-1]

    def start(
        self,
        balancers: int,
        backends: int,
        shared: str | None = None,
        program: Path = ECHO,
        settings: Sequence[str] = (),
    ) -> Self:
        """With `shared`, the balancers share that public address, as under `homing up`."""
        if not self.nodes and not self.is_stated and balancers > self.stated:
            config.put(self.config, "fleet.quorum", balancers // 2 + 1)
        more = setting(*settings, *(["balancer.shared=true"] if shared else []))
        for _ in range(balancers):
            self.balancer(*more, listen=shared).start()
        for _ in range(backends):
            self.backend(*more, program=program).start()
        wait_ready(*self.nodes)
        return self
