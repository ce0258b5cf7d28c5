"""P8's tail: enough moves on lossy networks to show a 99.9th percentile, beside a flood of replays."""

import asyncio

from ..notes import note
from ..plan import Phone
from .story import Stage, Story

# Twice that of the worst network in scenarios/pelican.toml.
LOSS = 0.01


def cast(full: bool) -> list[Phone]:
    return [
        *[Phone(True, moves="lose", loss=LOSS, interval=1e6)] * 120,
        *[Phone(True, rebinds=True, loss=LOSS, interval=1)] * 40,
        *[Phone(True, moves="standby", loss=LOSS, interval=1e6)] * 20,
        *[Phone(True, moves="lose", attacked=True)] * 3,
        *[Phone(own, lifetime=2) for own in (True, False)],
        Phone(True, "photos", moves="lose", loss=LOSS),
    ]


async def play(stage: Stage) -> None:
    stage.tell_router(attack=True)
    await asyncio.sleep(270 if stage.full else 30)
    stage.tell_router(handshake_share=0.5)
    note("handshakes_flood")
    await asyncio.sleep(30)


# Enough replays of each attacked ID for the flood guard to call it besieged.
STORY = Story(cast, play, balancers=2, backends=2, replays=(1500, 1500))
