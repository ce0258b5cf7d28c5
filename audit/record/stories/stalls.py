"""A lightly loaded fleet whose nodes stall now and then, and which then loses a balancer."""

import asyncio
import random
import time

from ..node import Node
from ..notes import note
from ..plan import Phone
from .crowd import LOSS
from .story import Stage, Story

STALL = (0.05, 0.3)


def cast(full: bool) -> list[Phone]:
    return [
        *(
            Phone(True, "driver", driver=f"driver-{n}", interval=0.25, round_trip=0.04)
            for n in range(12)
        ),
        *[Phone(True, moves="lose", loss=LOSS, interval=1e6)] * 100,
        *[Phone(True, rebinds=True, loss=LOSS, interval=1)] * 20,
        *[Phone(True, moves="lose", attacked=True)] * 2,
        Phone(False, lifetime=2),
    ]


async def watch_load(node: Node) -> None:
    while True:
        note("load", node=node.name, level=await node.metric("homing_load"))
        await asyncio.sleep(0.05)


async def stall_for(node: Node, seconds: float, apart: tuple[float, float]) -> None:
    end = time.time() + seconds
    while time.time() < end:
        await node.stall(random.uniform(*STALL))
        await asyncio.sleep(random.uniform(*apart))


async def play(stage: Stage) -> None:
    fleet = stage.fleet
    stage.tell_router(attack=True, fails_over=False)
    note("router_never_fails_over")
    watchers = [asyncio.create_task(watch_load(node)) for node in fleet.backends]
    await asyncio.sleep(4)
    for _ in range(12 if stage.full else 3):
        await asyncio.gather(*(stall_for(n, 10, (1.5, 3)) for n in fleet.backends))
        since = time.time()
        await asyncio.gather(*(stall_for(n, 3, (0.05, 0.4)) for n in fleet.nodes))
        await asyncio.gather(*(stall_for(n, 4, (0.02, 0.08)) for n in fleet.backends))
        note("phase", name="starved", since=since)
        await asyncio.sleep(2)
        await random.choice(fleet.balancers).kill(2, "same")
        await asyncio.sleep(2)
    for watcher in watchers:
        watcher.cancel()


STORY = Story(cast, play, balancers=4, backends=2, traced=False)
