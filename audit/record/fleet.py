"""A fleet of real processes, and its operator's commands."""

import asyncio
import json
import signal
import time
from pathlib import Path

from . import plan
from .node import CONFIG, Node
from .notes import note
from .shell import http_get, must, run

SETTINGS = f"""
[fleet]
balancers = SEEDS
backend_network = "127.0.2.0/24"
[backend]
drain = "{plan.DRAIN_SECONDS}s"
[courier]
[forward]
to = "{plan.ECHO_SERVICE[0]}:{plan.ECHO_SERVICE[1]}"
anonymous = true
proxy_protocol = true
[http3]
to = "{plan.WEB_SERVICE[0]}:{plan.WEB_SERVICE[1]}"
"""


class Fleet:
    def __init__(
        self,
        binary: str,
        balancers: int,
        backends: int,
        overrides: list[str],
        threads: int,
    ) -> None:
        self.binary = binary
        self.balancers, self.backends = (
            [Node(binary, role, n + 1, overrides, threads) for n in range(count)]
            for role, count in (("balancer", balancers), ("backend", backends))
        )
        self.nodes = self.balancers + self.backends
        seeds = json.dumps([f"{node.name}:4434" for node in self.balancers])
        self.settings = SETTINGS.replace("SEEDS", seeds)

    async def create(self) -> None:
        await must(self.binary, "init", "--dir", "fleet")
        Path(CONFIG).write_text(self.settings)
        self.note_secrets()
        for node in self.nodes:
            await node.start()

    def note_secrets(self) -> None:
        note("secrets", file=Path("fleet/fleet.secret").read_text())

    async def add_secret(self) -> None:
        await self.command("keys new-secret")
        self.note_secrets()

    async def repeat(self, words: str, patience: float) -> None:
        """Repeats a command that is not safe yet."""
        deadline = time.time() + patience
        while await self.command(words) and time.time() < deadline:
            await asyncio.sleep(0.3)

    async def restart_all(self, disk: str) -> None:
        """No node is left to catch up from."""
        await asyncio.gather(*(node.kill(1, disk) for node in self.nodes))

    async def command(self, words: str, config: str = CONFIG) -> int:
        since = time.time()
        code, output = await run(self.binary, *words.split(), "--config", config)
        note(
            "command", words=words, config=config, since=since, code=code, output=output
        )
        return code

    async def reload(self) -> None:
        for node in self.nodes:
            node.process.send_signal(signal.SIGHUP)
            await asyncio.sleep(0.05)

    async def by_sessions(self) -> list[Node]:
        """The backends, busiest first."""

        async def sessions(node: Node) -> float:
            _, metrics = await http_get(node.admin, "/metrics")
            rows = (line.split() for line in metrics.splitlines())
            return sum(float(row[1]) for row in rows if row[:1] == ["homing_sessions"])

        counts = {node: await sessions(node) for node in self.backends}
        return sorted(counts, key=counts.__getitem__, reverse=True)

    async def busiest_backend(self) -> Node:
        return (await self.by_sessions())[0]
