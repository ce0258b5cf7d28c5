"""P2: most backends die at once, and come back with old disks and an old clock."""

import asyncio
import random

from ..fleet import Fleet
from ..node import STALE_CLOCK, copy_old_state
from ..plan import Phone
from .story import Stage, Story

GONE = 16


def cast(full: bool) -> list[Phone]:
    return [
        *[Phone(True, listens=True, interval=1e6)] * 6,
        *[Phone(False, listens=True)] * 2,
        *[Phone(own) for own in (True, False)] * 2,
        *[Phone(own, attacked=True) for own in (True, False)],
        Phone(True, moves="lose"),
        Phone(True, rebinds=True, lazy=True),
        Phone(True, interval=7),
        *[Phone(True, "photos")] * 2,
        Phone(False, "photos"),
        Phone(False, "web"),
    ]


async def most_killed(fleet: Fleet) -> None:
    victims = (await fleet.by_sessions())[:-1]
    await asyncio.gather(*(node.kill(3, "old") for node in victims))


async def all_killed(fleet: Fleet) -> None:
    await asyncio.gather(*(node.kill(3, "empty") for node in fleet.backends))


async def most_vanish(fleet: Fleet) -> None:
    victims = (await fleet.by_sessions())[:-1]
    await asyncio.gather(*(node.vanish(GONE, "old") for node in victims))


async def all_vanish(fleet: Fleet) -> None:
    await asyncio.gather(*(node.vanish(GONE, "empty") for node in fleet.backends))


async def two_go_deaf(fleet: Fleet) -> None:
    victims = (await fleet.by_sessions())[:2]
    await asyncio.gather(*(node.deafen(GONE, "same") for node in victims))


async def most_killed_as_a_balancer_vanishes(fleet: Fleet) -> None:
    balancer = random.choice(fleet.balancers)
    await asyncio.gather(balancer.vanish(5, "old"), most_killed(fleet))


async def half_vanish_with_a_balancer(fleet: Fleet) -> None:
    victims = [random.choice(fleet.balancers), *(await fleet.by_sessions())[:4]]
    await asyncio.gather(*(node.vanish(GONE, "old") for node in victims))


async def play(stage: Stage) -> None:
    fleet = stage.fleet
    stage.tell_router(attack=True)
    await asyncio.sleep(2)
    copy_old_state()
    await fleet.command("keys rotate")
    for node in fleet.backends:
        node.environment = STALE_CLOCK
    episodes = [
        most_killed,
        all_killed,
        most_killed_as_a_balancer_vanishes,
        most_vanish,
        two_go_deaf,
    ]
    if stage.full:
        episodes = [*episodes, all_vanish, half_vanish_with_a_balancer] * 2
    for episode in episodes:
        await asyncio.sleep(3)
        await episode(fleet)
        await asyncio.sleep(2 + 3 * stage.full)


STORY = Story(cast, play, balancers=3, backends=6)
