"""Planned restarts with a short grace period: from the last release to this code, and then again."""

import asyncio
import random
from dataclasses import replace

from ..node import copy_old_state
from ..notes import note
from ..plan import Phone
from .story import LONG, Stage, Story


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


async def play(stage: Stage) -> None:
    fleet = stage.fleet
    stage.tell_router(attack=True)
    for _ in range(2):
        await asyncio.sleep(1)
        await fleet.command("keys rotate")
    await fleet.add_secret()
    await fleet.reload()
    await asyncio.sleep(2)
    copy_old_state()

    balancers = random.sample(fleet.balancers, len(fleet.balancers))
    backends = await fleet.by_sessions()
    for node in (backends.pop(0), balancers.pop(), backends.pop(0)):
        await node.drain(stage.newest_binary)
    # Long enough for nodes that misunderstood one another to give a verdict.
    await asyncio.gather(asyncio.sleep(LONG), fleet.command("status"))
    for node in (*balancers, *backends):
        await node.drain(stage.newest_binary)
    fleet.binary = stage.newest_binary
    await fleet.command("status")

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


STORY = Story(cast, play, balancers=3, backends=4, starts_released=True)
