"""P10 with a shared folder: backends find it missing, empty, cloned or old, at a start or in mid-run."""

import asyncio
import itertools
import signal
import time
from pathlib import Path

from ..fleet import Fleet
from ..node import Node, copy_old_state
from ..notes import note
from ..plan import Phone
from ..shell import must, run
from .story import Stage, Story, rivals

STORE = "fleet/photos"
MISLED = 4
COPIES = itertools.count()


def cast(full: bool) -> list[Phone]:
    return [
        *rivals(4),
        Phone(False, "photos", rebinds=True),
        Phone(True, moves="migrate", attacked=True),
    ]


def mount_point(node: Node) -> str:
    return f"mounts/{node.name}"


async def prepare(fleet: Fleet) -> None:
    for node in fleet.backends:
        Path(mount_point(node)).mkdir(parents=True)
        await must("mount", "--bind", STORE, mount_point(node))
        node.argv.append(f"--set=courier.photos={Path(mount_point(node)).resolve()}")


async def wrong_store(fleet: Fleet, flaw: str) -> str:
    folder = Path(f"wrong-{flaw}-{next(COPIES)}").resolve()
    if flaw == "missing":
        folder.mkdir()
    elif flaw == "empty":
        # Made with the fleet's own settings, it would be the operator's word that this is the store.
        await must(fleet.binary, "init", "--dir", str(folder))
        folder /= "photos"
    else:
        # cp may fail on an upload that ends while it copies.
        await run("cp", "-a", STORE if flaw == "cloned" else "old-store", str(folder))
    return str(folder)


async def mislead(node: Node, folder: str, flaw: str, restart: bool) -> None:
    """Mounts another folder over a backend's store for a while."""
    if restart:
        async with node.fault("kill"):
            await node.end(signal.SIGKILL)
            await must("mount", "--bind", folder, mount_point(node))
            since = time.time()
            await node.start("empty", misled=True)
    else:
        await must("mount", "--bind", folder, mount_point(node))
        since = time.time()
    await asyncio.sleep(MISLED)
    note("misled", node=node.name, flaw=flaw, restart=restart, since=since)
    await must("umount", "--lazy", mount_point(node))


async def play(stage: Stage) -> None:
    fleet = stage.fleet
    stage.tell_router(attack=True)
    await asyncio.sleep(3)
    await run("cp", "-a", STORE, "old-store")
    copy_old_state()
    flaws = ("missing", "empty", "cloned", "old")
    for flaw in flaws * (2 if stage.full else 1):
        for restart in (False, True):
            folder = await wrong_store(fleet, flaw)
            # Half of the backends share one wrong folder, so they can vouch for each other.
            victims = (await fleet.by_sessions())[:2]
            await asyncio.gather(*(mislead(n, folder, flaw, restart) for n in victims))
            await asyncio.sleep(3)
    folder = await wrong_store(fleet, "old")
    await asyncio.gather(*(mislead(n, folder, "old", True) for n in fleet.backends))
    await asyncio.sleep(12)
    note("winding_down")


STORY = Story(cast, play, balancers=2, backends=4, traced=False, prepare=prepare)
