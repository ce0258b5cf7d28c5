"""The upgrade from the last release to this code, by a full stop or node by node, and then planned restarts."""

import asyncio
import random
import signal
from contextlib import AsyncExitStack
from dataclasses import replace

from ..fleet import Fleet
from ..node import CONFIG, copy_old_state
from ..notes import note
from ..plan import Phone
from ..shell import must
from .story import Stage, Story


def cast(full: bool) -> list[Phone]:
    own = [
        Phone(True, moves="lose"),
        Phone(True, moves="migrate", attacked=True),
        Phone(True, moves="standby"),
        Phone(True, rebinds=True),
        Phone(True, interval=7),
        Phone(True, interval=3, rebinds=True, forgotten=True),
        Phone(True, "photos", moves="lose"),
        Phone(True, "photos", rebinds=True),
    ]
    return [
        *own,
        *(replace(phone, released=True) for phone in own),
        Phone(False, moves="lose"),
        Phone(False, "photos", rebinds=True),
        Phone(False, "web", rebinds=True),
    ]


async def prepare_for(fleet: Fleet, binary: str) -> None:
    fleet.binary = binary
    await must(binary, "photos", "migrate", "--config", CONFIG)


async def upgrade(fleet: Fleet, binary: str) -> None:
    """Every node stops before any starts."""
    async with AsyncExitStack() as faults:
        for node in fleet.nodes:
            await faults.enter_async_context(node.fault("kill"))
        await asyncio.gather(*(node.end(signal.SIGKILL) for node in fleet.nodes))
        await prepare_for(fleet, binary)
        for node in fleet.nodes:
            node.binary = binary
            await node.start()
    for node in fleet.nodes:
        await node.until_ready()


async def play(stage: Stage) -> None:
    fleet = stage.fleet
    stage.tell_router(attack=True)
    for _ in range(2):
        await asyncio.sleep(1)
        await fleet.command("keys rotate")
    await fleet.command("keys new-secret")
    fleet.note_secrets()
    await fleet.reload()
    await asyncio.sleep(2)
    copy_old_state()

    await upgrade(fleet, stage.newest_binary)
    await asyncio.sleep(5)
    await fleet.command("status")
    for node in (*await fleet.by_sessions(), *fleet.balancers):
        await asyncio.sleep(1)
        await node.drain()

    for _ in range(24 if stage.full else 3):
        await asyncio.sleep(1)
        await (await fleet.busiest_backend()).drain()
        if stage.full:
            await random.choice(fleet.balancers).drain()

    # Only the release's state files can tell these nodes the epoch.
    await asyncio.sleep(2)
    note("cold_start")
    await fleet.restart_all("old")
    await asyncio.sleep(5)


async def roll(stage: Stage) -> None:
    """The backends go first, and then the balancers."""
    fleet, binary = stage.fleet, stage.newest_binary
    stage.tell_router(attack=True)
    await asyncio.sleep(5)
    await prepare_for(fleet, binary)
    for node in (*fleet.backends, *fleet.balancers):
        await asyncio.sleep(2)
        node.binary = binary
        await node.drain()
    await asyncio.sleep(8)
    await fleet.command("status")


ROLLING = Story(cast, roll, balancers=3, backends=4, starts_released=True)
STORY = Story(cast, play, balancers=3, backends=4, starts_released=True)
