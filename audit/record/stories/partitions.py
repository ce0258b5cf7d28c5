"""P3: several links broken at once. No backend dies, so no session may end."""

import asyncio
import random
import time
from collections.abc import Coroutine

from ..fleet import Fleet
from ..plan import ROTATE_SECONDS, Phone
from .story import LONG, SLOW, Stage, Story, darkness

Faults = list[Coroutine[None, None, None]]
# Longer than a verdict on silence, even one that starts late.
SEVERED = LONG + 2


def cast(full: bool) -> list[Phone]:
    return [
        *[
            Phone(True, moves="lose", interval=0.3),
            Phone(True, rebinds=True, interval=0.3),
        ]
        * 4,
        *[Phone(False, rebinds=True), Phone(False, moves="lose")] * 2,
        Phone(True, moves="migrate", attacked=True),
        *[Phone(True, dark=True, round_trip=0.3)] * 3,
        Phone(True, dark=True, rebinds=True),
        Phone(True, dark=True, interval=7),
        Phone(True, interval=1e6),
        Phone(True, "photos", rebinds=True),
    ]


async def others_muted(fleet: Fleet) -> Faults:
    """One balancer cannot reach a backend, and the others forward but exchange no heartbeats."""
    blind, *others = random.sample(fleet.balancers, len(fleet.balancers))
    backend = await fleet.busiest_backend()
    return [backend.sever(blind, SEVERED), *(each.mute(SEVERED) for each in others)]


async def others_out_of_reach(fleet: Fleet) -> Faults:
    """One balancer can reach neither a backend nor the balancers that hear it."""
    blind, *others = random.sample(fleet.balancers, len(fleet.balancers))
    backend = await fleet.busiest_backend()
    ways = random.choice(["both", "both", "out"])
    splits = [blind.sever(each, SEVERED) for each in others]
    return [backend.sever(blind, SEVERED, ways), *splits]


async def others_stalled(fleet: Fleet) -> Faults:
    """One balancer cannot reach a backend, while the others are paused for most of that time."""
    blind, *others = random.sample(fleet.balancers, len(fleet.balancers))
    backend = await fleet.busiest_backend()
    return [backend.sever(blind, SEVERED), *(each.pause(SLOW) for each in others)]


async def every_balancer_stalled(fleet: Fleet) -> Faults:
    return [random.choice([each.pause, each.cut])(LONG) for each in fleet.balancers]


async def every_backend_slow(fleet: Fleet) -> Faults:
    return [random.choice([each.pause, each.cut])(SLOW) for each in fleet.backends]


async def one_balancer_left(fleet: Fleet) -> Faults:
    """A backend reaches one balancer alone, which then stalls for as long as a backend may."""
    last, *others = random.sample(fleet.balancers, len(fleet.balancers))
    backend = await fleet.busiest_backend()

    async def stall() -> None:
        await asyncio.sleep(SEVERED - SLOW - 1)
        await last.pause(SLOW)

    return [stall(), *(backend.sever(each, SEVERED) for each in others)]


async def links_at_random(fleet: Fleet) -> Faults:
    """Each backend loses one balancer, in either direction, and each balancer another."""
    ways = ["both", "in", "out"]
    return [
        node.sever(
            random.choice([each for each in fleet.balancers if each is not node]),
            SEVERED,
            random.choice(ways),
        )
        for node in fleet.nodes
    ]


async def play(stage: Stage) -> None:
    fleet, gap = stage.fleet, 8 if stage.full else 2.5
    first = [others_muted, others_out_of_reach]
    rest = [others_stalled, every_balancer_stalled, every_backend_slow]
    rest += [one_balancer_left, links_at_random]
    episodes = (first + rest) * 2 if stage.full else [*first, random.choice(rest)]

    async def next_episode() -> None:
        await asyncio.sleep(gap)
        await asyncio.gather(*await episodes.pop(0)(fleet))

    stage.tell_router(attack=True)
    await asyncio.sleep(2)
    # The last packets before the darkness wait in paused balancers, and arrive very late.
    stall = asyncio.gather(*(node.pause(LONG) for node in fleet.balancers))
    await asyncio.sleep(0.5)
    with darkness(stage.tell_router):
        dawn = time.time() + (120 if stage.full else 63)
        await stall
        while episodes and time.time() + gap + SEVERED < dawn:
            await next_episode()
        await asyncio.sleep(dawn - time.time())
    await asyncio.sleep(5)
    while episodes:
        await next_episode()
    await asyncio.sleep(gap * stage.full)


STORY = Story(
    cast,
    play,
    balancers=3,
    backends=6,
    overrides=[f"fleet.rotate_every={ROTATE_SECONDS}s"],
)
