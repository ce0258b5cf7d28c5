"""A real `homing` process, and the things that can be done to it."""

import asyncio
import shutil
import signal
import subprocess
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext
from pathlib import Path

from audit import release
from rig import fleet, network
from rig.process import Word

from .layout import Layout, public_name, text
from .notes import note
from .shell import IS_MESSAGE, firewall

CONFIG = "fleet/homing.toml"
# Each sync is held back, so that a receipt sent without waiting for it would arrive first.
TRACE = (
    "strace -D -f --seccomp-bpf -qq -ff -ttt -T -y -s 512 -e signal=none"
    " -e trace=fsync,fdatasync,rename,renameat,renameat2,link,linkat,mkdir,mkdirat"
    " -e inject=fsync,fdatasync:delay_enter=80ms"
)
# Every start reads the same wall clock, a year in the past.
STALE_CLOCK = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME": time.strftime("@%F %T", time.localtime(time.time() - 365 * 86_400)),
    "DONT_FAKE_MONOTONIC": "1",
}


def new_settings(binary: str) -> dict[str, str]:
    """Those that this release's backends need, and the last release's programs refuse."""
    return {} if Path(binary) == release.HOMING else {"http3.identity": "plain"}


def copy_old_state() -> None:
    """A running node's temporary files come and go, so they are left out."""
    shutil.copytree("state", "old-state", ignore=shutil.ignore_patterns(".tmp*"))


class Node:
    def __init__(
        self,
        binary: str,
        role: str,
        number: int,
        settings: list[str],
        threads: int,
        layout: Layout,
    ) -> None:
        balancer = role == "balancer"
        self.role = role
        self.name = f"127.0.{1 if balancer else 2}.{number}"
        self.layout = layout
        self.tunnel = text((layout.inside(self.name), 4434 if balancer else 5000))
        self.public = public_name(number) if balancer else None
        self.state = Path("state", self.name)
        self.status, self.grade = "down", ""
        self.traced = False
        self.binary = binary
        self.environment: dict[str, str] = {}
        # Options that a story adds.
        self.argv: list[str] = []
        words: list[Word] = [role, *fleet.setting(*settings)]
        if self.public:
            words += ["--listen", layout.listen(self.public)]
        self.server = fleet.Node(
            Path("fleet").absolute(),
            self.name,
            self.tunnel,
            *words,
            threads=threads if number == 1 else 1,
            shares_files=True,
        )
        self.server.set_option("--state", self.state.absolute())
        self.server.log_file, self.words = Path("logs", self.name), self.server.argv

    @property
    def process(self) -> subprocess.Popen[str]:
        return self.server.process.child

    async def get(self, path: str) -> tuple[int, str]:
        """The status is 0 if it does not answer within a second."""
        return await asyncio.to_thread(
            network.get, self.server.admin_ip, self.server.admin, path, 1
        )

    async def start(
        self, disk: str = "same", config: str = CONFIG, misled: bool = False
    ) -> None:
        if disk == "damaged":
            for file in self.state.iterdir():
                file.write_bytes(file.read_bytes()[:-1] + b"damage")
        elif disk != "same":
            shutil.rmtree(self.state, ignore_errors=True)
        if disk == "old":
            shutil.copytree(Path("old-state", self.name), self.state)
        note(
            "started",
            node=self.name,
            public=self.public,
            disk=disk,
            old_secret=config != CONFIG,
            misled=misled,
            slow_syncs=self.traced,
            binary=self.binary,
            stale_clock=bool(self.environment),
        )
        self.status = "down"
        tracer = [*TRACE.split(), "-o", f"syscalls/{self.name}"] * self.traced
        environment = (f"{name}={value}" for name, value in self.environment.items())
        self.server.argv = [*tracer, "env", *environment, self.binary, *self.words]
        self.server.argv += [
            f"--set={name}={it}" for name, it in new_settings(self.binary).items()
        ]
        self.server.set_option("--config", config)
        self.server.launch(*self.argv)

    async def until_ready(self) -> None:
        async with asyncio.timeout(30):
            while self.status != "ready":
                await asyncio.sleep(0.05)

    async def metric(self, name: str) -> float | None:
        _, metrics = await self.get("/metrics")
        rows = (line.split() for line in metrics.splitlines())
        return next((float(row[1]) for row in rows if row[:1] == [name]), None)

    @asynccontextmanager
    async def fault(self, what: str, *drops: str, **facts: str) -> AsyncIterator[None]:
        """The firewall `drops` packets from some time between `since` and `began`."""
        since = time.time()
        async with firewall(*drops) if drops else nullcontext():
            began = time.time()
            yield
        note("fault", node=self.name, what=what, since=since, began=began, **facts)

    def isolated(self) -> list[str]:
        return [self.layout.match(end, self.name) for end in ("saddr", "daddr")]

    async def pause(self, seconds: float) -> None:
        async with self.fault("pause"):
            self.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(seconds)
            self.process.send_signal(signal.SIGCONT)

    async def stutter(self, seconds: float = 0.02) -> None:
        """Too short to be a fault, but packets pile up and are read in one batch."""
        self.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(seconds)
        self.process.send_signal(signal.SIGCONT)

    async def stall(self, seconds: float) -> None:
        """As on a machine that is short of processors. The node has not failed."""
        since = time.time()
        await self.stutter(seconds)
        note("stall", node=self.name, since=since)

    async def cut(self, seconds: float) -> None:
        async with self.fault("cut", *self.isolated()):
            await asyncio.sleep(seconds)

    async def sever(self, peer: "Node", seconds: float, ways: str = "both") -> None:
        """Breaks one link: `both` ways, or only what comes `in` or goes `out`."""
        links = {"out": (self.name, peer.name), "in": (peer.name, self.name)}
        rules = [
            f"{self.layout.match('saddr', source)} {self.layout.match('daddr', target)}"
            for way, (source, target) in links.items()
            if ways in (way, "both")
        ]
        what = "split" if self.public else "sever"
        async with self.fault(what, *rules, peer=peer.name, ways=ways):
            await asyncio.sleep(seconds)

    async def mute(self, seconds: float) -> None:
        """Drops its heartbeats and other messages, and lets phones' packets through."""
        rules = [f"{match} {IS_MESSAGE}" for match in self.isolated()]
        async with self.fault("mute", *rules):
            await asyncio.sleep(seconds)

    async def end(self, how: signal.Signals) -> None:
        self.process.send_signal(how)
        code = await asyncio.wait_for(asyncio.to_thread(self.process.wait), 60)
        note("exited", node=self.name, code=code)

    async def kill(self, seconds: float, disk: str) -> None:
        async with self.fault("kill"):
            await self.end(signal.SIGKILL)
            await asyncio.sleep(seconds)
            await self.start(disk)
        await self.until_ready()

    async def vanish(self, seconds: float, disk: str) -> None:
        """A machine lost in silence: not even ICMP comes back."""
        async with self.fault("vanish", *self.isolated()):
            await self.end(signal.SIGKILL)
            await asyncio.sleep(seconds)
        await self.start(disk)
        await self.until_ready()

    async def deafen(self, seconds: float, disk: str) -> None:
        """A machine that sends and hears nothing is as lost to its phones as one that vanished."""
        async with self.fault("vanish", self.layout.match("daddr", self.name)):
            await asyncio.sleep(seconds)
            await self.end(signal.SIGKILL)
        await self.start(disk)
        await self.until_ready()

    async def drain(self) -> None:
        async with self.fault("drain"):
            await self.end(signal.SIGTERM)
            await self.start()
        await self.until_ready()
