"""What can be seen of the processes from outside: readiness, memory, and time spent waiting for a core."""

import asyncio
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from .fleet import Fleet
from .layout import public_port
from .node import Node
from .notes import LATE, note


async def readiness(node: Node, changed: Callable[[], None]) -> None:
    while True:
        process = node.process
        code, body = await node.get("/ready")
        status = "ready" if code == 200 else body if code else "down"
        if (status, body) != (node.status, node.grade) and process is node.process:
            if status != node.status:
                note("status", node=node.name, status=status)
            node.status, node.grade = status, body
            changed()
        await asyncio.sleep(0.1)


async def memory(fleet: Fleet) -> None:
    while True:
        for node in fleet.nodes:
            with suppress(OSError):
                pages = int(
                    Path(f"/proc/{node.process.pid}/statm").read_text().split()[1]
                )
                note("memory", node=node.name, pid=node.process.pid, size=pages * 4096)
        await asyncio.sleep(1)


async def starvation(fleet: Fleet) -> None:
    """Notes when a node's thread was ready to run and the machine had no core for it."""
    waited: dict[Path, float] = {}
    while True:
        for node in fleet.nodes:
            worst = 0.0
            with suppress(OSError):
                for thread in Path(f"/proc/{node.process.pid}/task").iterdir():
                    total = int((thread / "schedstat").read_text().split()[1]) / 1e9
                    worst = max(worst, total - waited.get(thread, total))
                    waited[thread] = total
            if worst > LATE:
                note("late", who=node.name, by=worst)
        await asyncio.sleep(0.2)


async def kernel_drops(fleet: Fleet) -> None:
    """Notes which sockets of this namespace overflowed."""
    seen: dict[str, int] = {}
    publics = {public_port(n.public): n.public for n in fleet.nodes if n.public}
    while True:
        tables = (Path("/proc/net", name).read_text() for name in ("udp", "udp6"))
        for line in (line for table in tables for line in table.splitlines()[1:]):
            _, local, *_, inode, _, _, drops = line.split()
            if int(drops) > seen.get(inode, 0):
                host = socket.inet_ntoa(struct.pack("=I", int(local[-13:-5], 16)))
                # A balancer on the wildcard address is known by its port.
                host = publics.get(int(local[-4:], 16), host)
                note("overflow", host=host, count=int(drops) - seen.get(inode, 0))
            seen[inode] = int(drops)
        await asyncio.sleep(0.2)
