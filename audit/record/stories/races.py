"""Raced phones migrate on slow paths while keys rotate, so that copies retire the IDs of moves under way."""

import asyncio
import time

from ..plan import Phone
from .story import Stage, Story

# A copy gains half of a round trip. On these paths, a move that has to start again can miss P8.
ROUND_TRIPS = (0.3, 0.4)


def cast(full: bool) -> list[Phone]:
    raced = [
        Phone(True, moves="migrate", attacked=True, round_trip=trip, released=released)
        for trip in ROUND_TRIPS
        for released in (False, True)
    ]
    return [*raced * 3, Phone(False, rebinds=True), Phone(True, "photos", moves="lose")]


async def play(stage: Stage) -> None:
    stage.tell_router(attack=True)
    await asyncio.sleep(3)
    end = time.time() + (120 if stage.full else 50)
    while time.time() < end:
        await stage.fleet.command("keys rotate")
        await asyncio.sleep(1)
    await asyncio.sleep(2)


STORY = Story(cast, play, balancers=2, backends=2)
