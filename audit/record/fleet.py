"""A fleet of real processes, and its operator's commands."""

import asyncio
import signal
import time
from collections.abc import Sequence
from pathlib import Path

from rig import config, fleet
from rig.postgres import Ledger

from . import plan
from .layout import PREFIX, Layout, as_ipv6
from .node import CONFIG, Node, new_settings
from .notes import note
from .shell import must, run

SETTINGS = {
    "backend.drain": f"{plan.DRAIN_SECONDS}s",
    # Beside a gateway, the courier runs only if it has a section.
    "courier.discard": False,
    "forward.to": "{}:{}".format(*plan.ECHO_SERVICE),
    "forward.anonymous": True,
    "forward.proxy_protocol": True,
    "http3.to": "{}:{}".format(*plan.WEB_SERVICE),
}


class Fleet:
    def __init__(
        self,
        binary: str,
        balancers: int,
        backends: int,
        overrides: list[str],
        threads: int,
        layout: Layout,
    ) -> None:
        self.binary = binary
        self.layout = layout
        overrides = overrides + layout.overrides(balancers)
        self.balancers, self.backends = (
            [
                Node(binary, role, n + 1, overrides, threads, layout)
                for n in range(count)
            ]
            for role, count in (("balancer", balancers), ("backend", backends))
        )
        self.nodes = self.balancers + self.backends

    async def add_ipv6_addresses(self) -> None:
        """Loopback has all of 127/8 already. The route gives it the same in IPv6, for the router."""
        await must("ip", "route", "add", "local", f"{PREFIX}/96", "dev", "lo")
        for node in self.nodes:
            for name in filter(None, (node.name, node.public)):
                await must("ip", "address", "add", as_ipv6(name), "dev", "lo", "nodad")

    async def create(self, endpoints: Sequence[str]) -> None:
        """A folder's own ledger serves only backends on loopback."""
        if self.layout.ipv6:
            await self.add_ipv6_addresses()
        self.files = fleet.Fleet(
            [node.tunnel for node in self.balancers],
            ledger=Ledger() if self.layout.ipv6 else None,
            network=self.layout.backend_network(),
            endpoints=endpoints,
            program=Path(self.binary),
        )
        for name, value in (SETTINGS | new_settings(self.binary)).items():
            config.put(self.files.config, name, value)
        config.put(self.files.config, "fleet.quorum", len(self.balancers) // 2 + 1)
        self.settings = self.files.config.read_text()
        self.note_secrets()

    def note_secrets(self) -> None:
        note("secrets", file=Path("fleet/fleet.secret").read_text())

    async def add_secret(self) -> None:
        """Takes the stages up to the file that uses the new secret, and tries each next one too early."""
        await self.command("keys new-secret")
        self.note_secrets()
        await self.command("keys use-secret")
        await self.reload()
        await self.repeat("keys use-secret", 15)
        await self.command("keys retire-secret")

    async def repeat(self, words: str, patience: float) -> bool:
        """Repeats a command that is not safe yet. It is due within `patience`, unless a session
        was left behind, which only the checker can tell. So this goes on until one would idle out."""
        since = time.time()
        deadline = since + patience + plan.IDLE_TIMEOUT + 5
        while (code := await self.command(words)) and time.time() < deadline:
            await asyncio.sleep(0.3)
        note("repeated", words=words, since=since, patience=patience, code=code)
        return code == 0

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
        counts = {n: await n.metric("homing_sessions") or 0 for n in self.backends}
        return sorted(counts, key=counts.__getitem__, reverse=True)

    async def busiest_backend(self) -> Node:
        return (await self.by_sessions())[0]
