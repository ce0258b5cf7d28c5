"""P10, dispatch, tokens and the phone library, with a replicated store and a NATS cluster."""

import asyncio
import signal
import time
from pathlib import Path

from ..depot import NODES, OTHER_BUCKET, Nats, Store
from ..fleet import Fleet
from ..node import copy_old_state
from ..notes import note
from ..plan import NATS, Phone
from ..recorder import Recorder
from .story import SLOW, Stage, Story, rivals

# These must stay text in a subject, an object's key and a token.
NAMES = ["ann", "a.b", "*", ">", "é /..%41", "bob", "cy", "di"]
CALM = 8


def cast(full: bool) -> list[Phone]:
    moves = ["", "lose", "migrate", "standby"] * 2
    return [
        *(
            Phone(True, "driver", move, driver=name, dispatched=True, interval=0.5)
            for name, move in zip(NAMES, moves, strict=True)
        ),
        *rivals(3),
        Phone(True, "driver", driver="dismissed", revoked=True, interval=0.5),
        Phone(True, "library", driver="library", dispatched=True),
        Phone(False, "photos", rebinds=True),
        Phone(False, "lapsing"),
        *[Phone(True, moves="lose", interval=0.3)] * 2,
        Phone(True, moves="migrate", attacked=True, interval=0.3),
    ]


class Depot:
    app: Recorder

    def start_bucket(self) -> list[str]:
        self.store, self.nats = Store(), Nats()
        return self.store.endpoints

    async def prepare(self, fleet: Fleet) -> None:
        self.store.add_other_bucket(fleet)
        for number, node in enumerate(fleet.backends):
            endpoint = self.store.endpoints[number % NODES]
            node.argv += [f"--set=courier.s3.endpoint={endpoint}"]
            node.argv += ["--nats", ",".join(NATS)]

    async def restart_app(self) -> None:
        since = time.time()
        self.app.process.kill()
        await asyncio.to_thread(self.app.process.wait)
        Path("app_killed").touch()
        self.app = Recorder("library_phone")
        note("app_killed", since=since)

    async def backends_fail(self, fleet: Fleet) -> None:
        paused, cut, killed, _ = await fleet.by_sessions()
        await asyncio.gather(paused.pause(SLOW), cut.cut(4), killed.kill(1, "empty"))
        await asyncio.sleep(1)
        await (await fleet.busiest_backend()).vanish(4, "old")
        await (await fleet.busiest_backend()).drain()

    async def nodes_are_lost(self, fleet: Fleet) -> None:
        busiest = await fleet.busiest_backend()
        await asyncio.gather(
            self.store.lose_disk(1), self.nats.kill(4, 1), busiest.kill(2, "empty")
        )

    async def services_stall(self, fleet: Fleet) -> None:
        """The app is killed with photos in its queue."""
        stalls = asyncio.gather(self.store.pause(SLOW), self.nats.pause(SLOW, 2))
        await asyncio.sleep(3)
        await self.restart_app()
        await stalls

    async def nats_is_lost(self, fleet: Fleet) -> None:
        await self.nats.kill(3, 0, 1, 2)

    async def only_the_ledger_remembers(self, fleet: Fleet) -> None:
        """With NATS away and every backend new, the revocation can come from nowhere else."""
        restarts = (node.kill(0.5, "empty") for node in fleet.backends)
        await asyncio.gather(self.nats.kill(5, 0, 1, 2), *restarts)

    async def disks_are_wrong(self, fleet: Fleet) -> None:
        """A store node loses its latest writes, while a backend is given an empty bucket."""
        node = await fleet.busiest_backend()

        async def mislead() -> None:
            async with node.fault("kill"):
                await node.end(signal.SIGKILL)
                since = time.time()
                node.argv.append(OTHER_BUCKET)
                await node.start("empty", misled=True)
            await asyncio.sleep(5)
            note("misled", node=node.name, flaw="empty", restart=True, since=since)
            node.argv.remove(OTHER_BUCKET)
            await node.kill(0, "same")

        await asyncio.gather(self.store.roll_back(2, 4), mislead())

    async def play(self, stage: Stage) -> None:
        fleet = stage.fleet
        dispatcher, self.app = Recorder("dispatcher"), Recorder("library_phone")
        stage.tell_router(attack=True)
        copy_old_state()
        await asyncio.sleep(CALM)
        Path("revoked").touch()
        await stage.login.replace_key(fleet)
        await self.restart_app()
        episodes = [
            self.backends_fail,
            self.services_stall,
            self.nodes_are_lost,
            self.nats_is_lost,
            self.only_the_ledger_remembers,
            self.disks_are_wrong,
        ]
        for episode in episodes * (3 if stage.full else 1):
            await asyncio.sleep(3)
            await episode(fleet)
            await asyncio.sleep(4)
        await asyncio.sleep(CALM)
        Path("revoked").unlink()
        await asyncio.sleep(CALM)
        note("winding_down")
        await asyncio.gather(dispatcher.stop(), self.app.stop())

    async def read_back(self, fleet: Fleet) -> None:
        self.store.read_back(fleet)


DEPOT = Depot()
STORY = Story(
    cast,
    DEPOT.play,
    balancers=2,
    backends=4,
    traced=False,
    start_bucket=DEPOT.start_bucket,
    prepare=DEPOT.prepare,
    conclude=DEPOT.read_back,
)
