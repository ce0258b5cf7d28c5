"""How soon and how wholly the fleet gets over a fault, under packets dense enough to time it."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from ..fleet import Fleet
from ..node import copy_old_state
from ..plan import Phone
from .story import Stage, Story

# Two of these come to more than the 12 s that bring a verdict.
SILENCE = 6
# P3 counts two silences apart across the first gap, and as one across the second.
GAPS = (1.1, 0.03)


def cast(full: bool) -> list[Phone]:
    return [
        *[Phone(True, rebinds=True, interval=0.04, round_trip=0.02)] * 10,
        *[Phone(True, moves="migrate", straggles=True, interval=0.04)] * 3,
        Phone(True, moves="migrate", attacked=True),
        Phone(True, "photos", rebinds=True),
        Phone(False, rebinds=True),
        *[Phone(False, rushes=True, lifetime=0, round_trip=0.02)] * 6,
    ]


async def links_break(fleet: Fleet) -> None:
    for ways in ("both", "in", "out"):
        backend = await fleet.busiest_backend()
        await backend.sever(random.choice(fleet.balancers), 2, ways)
        await asyncio.sleep(1)


async def relays_fail(fleet: Fleet) -> None:
    """The two balancers that can relay fail in turn, so each failure but the first hits the relay."""
    blind, one, other = random.sample(fleet.balancers, 3)

    async def in_turn() -> None:
        for failure in (
            one.kill(1, "same"),
            other.cut(1),
            one.pause(1),
            other.kill(1, "empty"),
        ):
            await asyncio.sleep(2)
            await failure

    backend = await fleet.busiest_backend()
    ways = random.choice(["both", "in"])
    await asyncio.gather(backend.sever(blind, 13.5, ways), in_turn())


async def silent_twice(fleet: Fleet, gap: float) -> None:
    cut, paused = random.sample(fleet.backends, 2)

    async def twice(silence: Callable[[float], Awaitable[None]]) -> None:
        await silence(SILENCE)
        await asyncio.sleep(gap)
        await silence(SILENCE)

    await asyncio.gather(twice(cut.cut), twice(paused.pause))


async def balancers_restart_alone(fleet: Fleet) -> None:
    """Only the backends know the epoch, which is too far from that on the disks to guess."""

    async def restart() -> None:
        await asyncio.sleep(0.5)
        await asyncio.gather(
            *(
                node.kill(0.3, random.choice(["old", "empty"]))
                for node in fleet.balancers
            )
        )

    silences = (random.choice([node.pause, node.cut])(4) for node in fleet.backends)
    await asyncio.gather(restart(), *silences)


async def drain_unheard(fleet: Fleet) -> None:
    """Phones dial while the balancers have yet to hear that the backend with most workers drains."""
    backend = fleet.backends[0]

    async def drain() -> None:
        await asyncio.sleep(0.15)
        await backend.drain()

    async def rush() -> None:
        await asyncio.sleep(1)
        Path("rush").unlink()

    Path("rush").touch()
    await asyncio.sleep(0.3)
    await asyncio.gather(backend.mute(0.6), drain(), rush())


async def play(stage: Stage) -> None:
    copy_old_state()
    # Before any fault or replay, each of which can make a rotation wait.
    for _ in range(8):
        await asyncio.sleep(0.5)
        await stage.fleet.repeat("keys rotate", 30)
    stage.tell_router(attack=True)
    episodes: list[Callable[[Fleet], Awaitable[None]]] = [
        links_break,
        relays_fail,
        *(partial(silent_twice, gap=gap) for gap in GAPS),
        balancers_restart_alone,
        drain_unheard,
    ]
    for episode in episodes * (4 if stage.full else 1):
        await asyncio.sleep(3)
        await episode(stage.fleet)
    await asyncio.sleep(2)


STORY = Story(cast, play, balancers=3, backends=2, threads=4)
