"""The long waits: sessions left behind hold the secret for 180 s, and a death holds a key for 200 s."""

import asyncio

from ..plan import DEATH_HOLDS_KEYS, KEYS_KEPT, Phone
from .keys import replace_secret
from .story import Stage, Story, darkness

# Just inside the idle timeout.
DARK = 170


def cast(full: bool) -> list[Phone]:
    return [
        Phone(False, loses_close=True, lifetime=1),
        Phone(True, moves="bolt", round_trip=0.3),
        Phone(True, moves="lose"),
        Phone(True, moves="migrate", attacked=True),
        Phone(True, interval=1e6),
        *[Phone(True, dark=True, interval=7)] * 2,
        Phone(True, "photos", rebinds=True),
    ]


async def play(stage: Stage) -> None:
    fleet = stage.fleet
    stage.tell_router(attack=True)
    await replace_secret(fleet, after=5)
    await asyncio.sleep(3)

    async def rotate() -> None:
        for _ in range(KEYS_KEPT):
            await asyncio.sleep(1)
            await fleet.repeat("keys rotate", 30)
        await fleet.repeat("keys rotate", DEATH_HOLDS_KEYS)

    # Phones out of coverage learn of their owners' deaths only when they return.
    with darkness(stage.tell_router):
        await asyncio.gather(*(node.kill(1, "same") for node in fleet.backends))
        rotations = asyncio.create_task(rotate())
        await asyncio.sleep(DARK)
    await rotations
    await asyncio.sleep(2)


STORY = Story(cast, play, balancers=2, backends=2)
