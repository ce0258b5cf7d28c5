"""Rotations until the labels wrap, with the secret replaced among them and a Retry for every client."""

import asyncio
import random
import shutil

from ..fleet import Fleet
from ..notes import note
from ..plan import ROTATIONS, Phone
from .story import OLD_CONFIG, Stage, Story

SPACING = 2


def cast(full: bool) -> list[Phone]:
    either = [
        phone
        for own in (True, False)
        for phone in (
            Phone(own, moves="lose"),
            Phone(own, moves="lose", attacked=True),
            Phone(own, rebinds=True, loss=0.05),
            Phone(own, lifetime=3),
            Phone(own, "photos", rebinds=True),
        )
    ]
    own = [
        Phone(True, moves="hop"),
        Phone(True, moves="standby"),
        Phone(True, moves="standby"),
        Phone(True, moves="migrate"),
        Phone(True, interval=7, rebinds=True, forgotten=True),
    ]
    return (either + own) * (1 + full)


async def rotate(fleet: Fleet, count: int) -> None:
    for _ in range(count):
        if not await fleet.repeat("keys rotate", 30):
            return
        await asyncio.sleep(SPACING)


async def replace_secret(fleet: Fleet, after: float) -> None:
    await asyncio.sleep(after)
    shutil.copytree("fleet", "old-fleet", ignore=shutil.ignore_patterns("photos"))
    await fleet.add_secret()
    note("secret_installing")
    await fleet.reload()
    await fleet.repeat("keys retire-secret", 40)
    await fleet.reload()
    note("secret_dropped")
    await asyncio.sleep(0.5)
    await fleet.command("status")
    await fleet.command("status", OLD_CONFIG)


async def play(stage: Stage) -> None:
    fleet = stage.fleet
    stage.tell_router(attack=True)
    await asyncio.sleep(2)
    await asyncio.gather(
        rotate(fleet, ROTATIONS * (3 if stage.full else 1)),
        replace_secret(fleet, after=SPACING * 8),
        random.choice(fleet.balancers).mute(SPACING * 5),
    )
    await asyncio.sleep(2)
    # The state files must have followed the epoch and the secret.
    note("cold_start")
    await fleet.restart_all("same")
    await asyncio.sleep(4)
    await random.choice(fleet.backends).kill(0, "damaged")
    await random.choice(fleet.balancers).kill(0, "damaged")
    await asyncio.sleep(3)


STORY = Story(
    cast,
    play,
    balancers=3,
    backends=3,
    replays=(300, 300),
    overrides=["backend.always_retry=true"],
)
