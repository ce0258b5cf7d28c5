"""What stands beside a fleet: a replicated S3 store, three NATS servers, and their faults."""

import asyncio
import json
import runpy
import shutil
import signal
import subprocess
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from urllib.parse import quote

from . import plan
from .fleet import Fleet
from .node import CONFIG
from .notes import note
from .shell import must

ROOT = Path(__file__).parents[2]
NODES = 3
OTHER_BUCKET = "--set=courier.photos=s3://other"


@asynccontextmanager
async def outage(service: str, what: str) -> AsyncIterator[None]:
    since = time.time()
    yield
    note("outage", service=service, what=what, since=since)


class Store:
    """Garage, with a copy of each photo on every node."""

    def __init__(self) -> None:
        services = runpy.run_path(str(ROOT / "crates/homing-store/e2e/services.py"))
        self.garage = services["Garage"](Path("garage"), NODES)

    async def start(self, fleet: Fleet) -> None:
        await asyncio.to_thread(self.garage.create)
        await must(fleet.binary, "photos", "create", *self.options())
        self.garage.ask(0, "bucket", "create", "other")
        key = self.garage.keys.read_text().split()[0]
        self.garage.ask(
            0, "bucket", "allow", "--read", "--write", "other", "--key", key
        )
        await must(fleet.binary, "photos", "create", *self.options(), OTHER_BUCKET)
        for number, node in enumerate(fleet.backends):
            node.argv += self.garage.options(number % NODES)

    def options(self) -> list[str]:
        return ["--config", CONFIG, *self.garage.options()]

    async def lose_disk(self, node: int) -> None:
        async with outage("store", "a node and its disk were lost"):
            await asyncio.to_thread(self.garage.wipe, node)

    def copy_disk(self, node: int) -> None:
        self.garage.processes[node].send_signal(signal.SIGSTOP)
        shutil.copytree(f"garage/{node}", "garage/old")
        self.garage.processes[node].send_signal(signal.SIGCONT)

    async def roll_back(self, node: int, seconds: float) -> None:
        """Copies a node's disk, and after a while restarts the node from that copy."""
        await asyncio.to_thread(self.copy_disk, node)
        await asyncio.sleep(seconds)
        async with outage("store", "a node came back with an old disk"):
            self.garage.kill(node)
            await asyncio.to_thread(shutil.rmtree, f"garage/{node}")
            Path("garage/old").rename(f"garage/{node}")
            await asyncio.to_thread(self.garage.start, node)

    async def pause(self, seconds: float) -> None:
        async with outage("store", "every node was paused"):
            for process in self.garage.processes.values():
                process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(seconds)
            for process in self.garage.processes.values():
                process.send_signal(signal.SIGCONT)

    async def read_back(self, binary: str) -> None:
        """Loses a second node, and fetches with curl every photo that `homing photos list` names."""
        self.garage.kill(NODES - 1)
        listing = await must(binary, "photos", "list", *self.options())
        lines = []
        for entry in map(json.loads, listing.splitlines()):
            key = plan.photo_key(entry["driver"], entry["delivery"])
            url = f"http://127.0.0.1:{self.garage.ports[0]}/photos/{quote(key)}"
            lines.append(f'url = "{url}"\noutput = "read-back/{key}"\n')
        Path("urls").write_text("".join(lines))
        await must(
            *("curl", "-sS", "--noproxy", "*", "--fail", "--create-dirs", "-K", "urls"),
            *("--aws-sigv4", "aws:amz:us-east-1:s3"),
            *("--user", ":".join(self.garage.keys.read_text().split())),
            *("-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"),
        )


class Nats:
    """A cluster with the settings that the manual demands."""

    def __init__(self, *options: str) -> None:
        self.options = options
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def join(self, fleet: Fleet) -> None:
        for server in range(NODES):
            self.start(server)
        for node in fleet.backends:
            node.argv += ["--nats", ",".join(plan.NATS)]

    def start(self, server: int) -> None:
        routes = [f"nats://127.0.0.5:{6222 + n}" for n in range(NODES)]
        argv = ["nats-server", "-c", str(ROOT / "deploy/nats.conf"), *self.options]
        argv += ["-a", "127.0.0.5", "-p", plan.NATS[server].rpartition(":")[2]]
        argv += ["--cluster_name", "audit", "--cluster", routes[server]]
        argv += ["--routes", ",".join(routes), "-l", f"logs/nats-{server}"]
        self.processes[server] = subprocess.Popen(argv)

    async def kill(self, seconds: float, *servers: int) -> None:
        async with outage("nats", f"{len(servers)} killed"):
            for server in servers:
                self.processes[server].kill()
            await asyncio.sleep(seconds)
            for server in servers:
                self.start(server)

    async def pause(self, seconds: float, server: int) -> None:
        async with outage("nats", "1 paused"):
            self.processes[server].send_signal(signal.SIGSTOP)
            await asyncio.sleep(seconds)
            self.processes[server].send_signal(signal.SIGCONT)
