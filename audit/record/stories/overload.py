"""P11: greedy peers offer more than a backend's memory, and then hundreds of uploads fill its link."""

import asyncio
import shutil
import time
from pathlib import Path

from ..fleet import Fleet
from ..notes import note
from ..plan import FULL_LINK_MBIT, MEMORY_MIB, Phone
from ..shell import must
from .story import Stage, Story

# The backend's link queues for up to a second.
LINK = [
    "qdisc add dev lo root handle 1: htb",
    f"class add dev lo parent 1: classid 1:1 htb rate {FULL_LINK_MBIT}mbit quantum 1500",
    "qdisc add dev lo parent 1:1 bfifo limit 2000000",
    "filter add dev lo parent 1: u32 match ip dst 127.0.2.0/24 flowid 1:1",
]


def cast(full: bool) -> list[Phone]:
    return [
        *(
            Phone(True, "driver", driver=f"driver-{n}", interval=0.25, round_trip=0.04)
            for n in range(6)
        ),
        *[Phone(True, moves="lose", round_trip=0.04, interval=0.3)] * 2,
        Phone(True, lifetime=0, round_trip=0.04),
        Phone(False, round_trip=0.04, attacked=True),
        Phone(True, "stranger", copies=40, cue="greed"),
        Phone(True, "greedy", driver="greedy", copies=40, cue="greed"),
        Phone(True, "uploader", copies=12, cue="peak", bulk=200_000),
        Phone(True, "uploader", copies=500, cue="throng", bulk=200_000),
    ]


async def prepare(fleet: Fleet) -> None:
    """The store is in memory, so that the machine's disk is not what limits the work."""
    shutil.rmtree("fleet/photos")
    Path("fleet/photos").mkdir()
    await must("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", "fleet/photos")
    await fleet.command("photos create")


async def phase(cue: str, seconds: float) -> None:
    since = time.time()
    Path(cue).touch()
    await asyncio.sleep(seconds)
    Path(cue).unlink()
    link = await must("tc", "-s", "class", "show", "dev", "lo")
    note("phase", name=cue, since=since, link=link)


async def play(stage: Stage) -> None:
    stage.tell_router(attack=True)
    await asyncio.sleep(4)
    await phase("greed", 10)
    await asyncio.sleep(3)
    for words in LINK:
        await must("tc", *words.split())
    await phase("peak", 12)
    await phase("throng", 120 if stage.full else 40)
    await phase("after", 12)
    note("winding_down")


async def conclude(fleet: Fleet) -> None:
    shutil.copytree("fleet/photos/v1/photos", "read-back/v1/photos")


STORY = Story(
    cast,
    play,
    balancers=2,
    backends=1,
    overrides=[f"backend.memory_mib={MEMORY_MIB}"],
    threads=1,
    traced=False,
    prepare=prepare,
    conclude=conclude,
)
