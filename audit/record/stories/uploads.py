"""P1 for bulk data: through moves, loss, copies and reordering, read in batches of every size."""

import asyncio
import random
import time

from ..plan import Phone
from .story import Stage, Story

MB = 1_000_000


def cast(full: bool) -> list[Phone]:
    return [
        Phone(
            True, "photos", "lose", loss=0.01, unruly=True, round_trip=0.02, bulk=2 * MB
        ),
        Phone(True, "photos", "hop", loss=0.03, unruly=True, bulk=MB),
        Phone(True, "photos", "migrate", unruly=True, straggles=True, bulk=MB),
        Phone(True, "photos", "standby", round_trip=0.06, bulk=2 * MB),
        Phone(
            True,
            "photos",
            rebinds=True,
            loss=0.02,
            unruly=True,
            round_trip=0.02,
            bulk=MB,
        ),
        Phone(
            True,
            moves="lose",
            loss=0.01,
            unruly=True,
            round_trip=0.02,
            bulk=MB // 10,
            interval=0.4,
        ),
        Phone(
            True,
            moves="migrate",
            attacked=True,
            unruly=True,
            bulk=MB // 50,
            interval=0.4,
        ),
        Phone(
            False,
            "photos",
            rebinds=True,
            loss=0.01,
            unruly=True,
            round_trip=0.02,
            bulk=MB // 2,
        ),
        Phone(
            False,
            "web",
            rebinds=True,
            loss=0.01,
            unruly=True,
            round_trip=0.02,
            bulk=MB // 5,
        ),
    ]


async def play(stage: Stage) -> None:
    stage.tell_router(attack=True)
    until = time.time() + (150 if stage.full else 40)
    while time.time() < until:
        await asyncio.sleep(random.uniform(0, 0.1))
        await random.choice(stage.fleet.nodes).stutter()


STORY = Story(cast, play, balancers=2, backends=2)
