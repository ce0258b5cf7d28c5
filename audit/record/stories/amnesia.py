"""Every node loses its disk at once, further from the fleet's epoch than a balancer's keys reach."""

import asyncio
from pathlib import Path

from ..node import copy_old_state
from ..plan import ROTATIONS, Phone
from .story import Stage, Story, darkness

# Long enough for a session that begins in the dark to meet the old phones' return.
NEWCOMERS_STAY = 7


def cast(full: bool) -> list[Phone]:
    return [
        *[Phone(own, dark=True) for own in (True, False)] * 2,
        Phone(True, dark=True, moves="migrate"),
        Phone(True, "photos", dark=True),
        *[Phone(False, rushes=True, lifetime=NEWCOMERS_STAY)] * 4,
        Phone(False, rushes=True, lifetime=NEWCOMERS_STAY, attacked=True),
    ]


async def newcomers_dial() -> None:
    Path("rush").touch()
    await asyncio.sleep(1.5)
    Path("rush").unlink()


async def forget_in_the_dark(stage: Stage, disk: str) -> None:
    """No old ID shows the epoch until new sessions have begun under a stale one."""
    with darkness(stage.tell_router):
        await asyncio.sleep(0.3)
        await stage.fleet.restart_all(disk)
        await newcomers_dial()
    await asyncio.sleep(NEWCOMERS_STAY)


async def play(stage: Stage) -> None:
    fleet = stage.fleet
    copy_old_state()
    for _ in range(ROTATIONS):
        await asyncio.sleep(0.5)
        await fleet.repeat("keys rotate", 30)
    for disk in ("empty", "old") * (4 if stage.full else 1):
        await asyncio.sleep(3)
        await fleet.restart_all(disk)
        await asyncio.sleep(4)
        await forget_in_the_dark(stage, disk)
    # Only now, since a replay would show the epoch too.
    stage.tell_router(attack=True)
    await newcomers_dial()
    await asyncio.sleep(5)


STORY = Story(cast, play, balancers=2, backends=2)
