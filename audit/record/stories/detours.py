"""Phones get round failed nodes by themselves, behind a router that never fails over."""

import asyncio
import random

from ..notes import note
from ..plan import Phone
from .story import Stage, Story

SILENT = 4
# Longer than P2's bound for a stock client.
GONE = 27


def cast(full: bool) -> list[Phone]:
    return [
        *(
            Phone(True, "driver", driver=f"driver-{n}", interval=0.25, round_trip=0.04)
            for n in range(16)
        ),
        *[Phone(own, interval=0.3) for own in (True, False)] * 6,
        Phone(True, moves="migrate", attacked=True, interval=0.3),
        Phone(False, "photos"),
    ]


async def play(stage: Stage) -> None:
    fleet = stage.fleet
    stage.tell_router(attack=True, fails_over=False)
    for _ in range(3 if stage.full else 1):
        paused, cut, killed, lost = random.sample(fleet.balancers, 4)
        for failure in (
            paused.pause(SILENT),
            cut.cut(SILENT),
            killed.kill(SILENT, "empty"),
            lost.vanish(SILENT, "empty"),
        ):
            await asyncio.sleep(4)
            await failure
        await asyncio.sleep(4)
        await (await fleet.busiest_backend()).pause(SILENT)
        await asyncio.sleep(4)
        await (await fleet.busiest_backend()).cut(SILENT)
        await asyncio.sleep(4)
        await random.choice(fleet.backends).vanish(GONE, "empty")
    await asyncio.sleep(4)
    note("winding_down")


STORY = Story(cast, play, balancers=4, backends=3, traced=False)
