"""What stands beside a fleet: a replicated S3 store, three NATS servers, and their faults."""

import asyncio
import shutil
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from rig import bucket, nats, photos
from rig.postgres import Ledger
from rig.process import run

from . import plan
from .fleet import Fleet
from .notes import note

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
        self.garage = bucket.Garage(NODES)
        self.nodes = self.garage.nodes
        self.endpoints = [it.endpoint for it in self.nodes]

    def add_other_bucket(self, fleet: Fleet) -> None:
        """It is a sound store, but another ledger's."""
        ask, key = self.nodes[0].ask, bucket.KEY_ID
        ask("bucket", "create", "other")
        ask("bucket", "allow", "--read", "--write", "other", "--key", key)
        shutil.copytree("fleet", "other-fleet", ignore=shutil.ignore_patterns("photos"))
        other = (
            "--config=other-fleet/homing.toml",
            f"--set=courier.ledger={Ledger().url()}",
        )
        run(fleet.binary, "photos", "create", OTHER_BUCKET, *other)

    async def lose_disk(self, node: int) -> None:
        async with outage("store", "a node and its disk were lost"):
            await asyncio.to_thread(self.garage.wipe, self.nodes[node])

    async def roll_back(self, number: int, seconds: float) -> None:
        """Copies a node's disk, and after a while restarts the node from that copy."""
        node = self.nodes[number]
        node.pause()
        await asyncio.to_thread(shutil.copytree, node.folder, "old-disk")
        node.resume()
        await asyncio.sleep(seconds)
        async with outage("store", "a node came back with an old disk"):
            node.kill()
            await asyncio.to_thread(shutil.rmtree, node.folder)
            Path("old-disk").rename(node.folder)
            await asyncio.to_thread(node.start)

    async def pause(self, seconds: float) -> None:
        async with outage("store", "every node was paused"):
            for node in self.nodes:
                node.pause()
            await asyncio.sleep(seconds)
            for node in self.nodes:
                node.resume()

    def read_back(self, fleet: Fleet) -> None:
        """Loses a second node, and fetches the photo of every receipt in the ledger."""
        self.nodes[-1].kill()
        store = photos.Bucket(self.endpoints[0])
        assert fleet.files.ledger
        for name, key in photos.receipts(fleet.files.ledger).items():
            if (photo := store.read(key)) is not None:
                file = Path("read-back/v1/photos", name)
                file.parent.mkdir(parents=True, exist_ok=True)
                file.write_bytes(photo)


class Nats:
    """A cluster with the settings that the manual demands. No server names the others to its clients."""

    def __init__(self) -> None:
        self.servers = nats.join(
            *(nats.Nats(n, host="127.0.0.5") for n in range(NODES))
        )
        assert [it.url for it in self.servers] == plan.NATS

    async def kill(self, seconds: float, *servers: int) -> None:
        async with outage("nats", f"{len(servers)} killed"):
            for server in servers:
                self.servers[server].kill()
            await asyncio.sleep(seconds)
            for server in servers:
                self.servers[server].launch()

    async def pause(self, seconds: float, server: int) -> None:
        async with outage("nats", "1 paused"):
            self.servers[server].pause()
            await asyncio.sleep(seconds)
            self.servers[server].resume()
