"""Every kind of fault to a single node, under moves and attack."""

import asyncio
import random
import shutil
import signal
import time
from pathlib import Path

from ..fleet import Fleet
from ..node import CONFIG, copy_old_state
from ..notes import note
from ..plan import Phone
from .story import LONG, OLD_CONFIG, SLOW, Orders, Stage, Story, darkness


def cast(full: bool) -> list[Phone]:
    own = [
        Phone(True, moves="migrate"),
        Phone(True, moves="lose"),
        Phone(True, moves="standby"),
        Phone(True, moves="dead"),
        Phone(True, moves="exhaust"),
        Phone(True, moves="lose", attacked=True),
        Phone(True, moves="migrate", attacked=True, lifetime=9),
        Phone(True, moves="lose", rebinds=True, loss=0.05),
        Phone(True, dark=True),
        Phone(True, interval=7),
        Phone(True, interval=7, rebinds=True),
        Phone(True, lazy=True),
        Phone(True, lazy=True, rebinds=True),
        Phone(True, lazy=True, moves="lose"),
        Phone(True, "photos", moves="lose", loss=0.02),
        Phone(True, "photos", rebinds=True),
        Phone(False, moves="lose"),
        Phone(False, moves="lose", heavy=True, lifetime=6),
        Phone(False, moves="lose", attacked=True),
        Phone(False, rebinds=True, loss=0.05),
        Phone(False, deaf=True, loss=0.02),
        Phone(False, "photos", rebinds=True),
        Phone(False, "web", rebinds=True, attacked=True),
    ]
    either = [
        Phone(is_own, rebinds=rebinds, attacked=attacked, lifetime=lifetime)
        for is_own in (True, False)
        for rebinds, attacked, lifetime in [
            (True, False, 1e6),
            (True, True, 1e6),
            (False, True, 1e6),
            (False, False, 2.0),
        ]
    ]
    return (own + either) * (1 + full) + [
        Phone(True, "hoard"),
        Phone(False, "impostor"),
    ]


async def replace_secret(fleet: Fleet, tell_router: Orders) -> None:
    shutil.copytree("fleet", "old-fleet", ignore=shutil.ignore_patterns("photos"))
    await fleet.add_secret()
    note("secret_installing")
    tell_router(deaf=True)
    await asyncio.sleep(0.5)
    await fleet.reload()
    await asyncio.sleep(1)
    tell_router(deaf=False)
    await asyncio.sleep(1)
    # One balancer comes back with the old file, while a phone out of reach holds new IDs.
    forgetful = random.choice(fleet.balancers)
    with darkness(tell_router):
        async with forgetful.fault("kill"):
            await forgetful.end(signal.SIGKILL)
            await forgetful.start(config=OLD_CONFIG)
        await asyncio.sleep(2)
    await asyncio.sleep(1.5)
    await forgetful.kill(0, "same")
    await fleet.repeat("keys retire-secret", 40)
    await fleet.reload()
    await asyncio.sleep(0.5)
    await fleet.command("status")
    await fleet.command("status", OLD_CONFIG)


async def bad_reload(fleet: Fleet) -> None:
    Path(CONFIG).write_text(fleet.settings + "no_such_key = 1\n")
    note("bad_key", line=fleet.settings.count("\n") + 1)
    await fleet.command("check")
    await fleet.reload()
    await asyncio.sleep(0.5)
    Path(CONFIG).write_text(fleet.settings)
    await fleet.reload()


async def slow_backends(fleet: Fleet) -> None:
    paused, cut, severed = random.sample(fleet.backends, 3)
    await asyncio.gather(
        paused.pause(SLOW),
        cut.cut(SLOW),
        severed.sever(random.choice(fleet.balancers), LONG),
    )


async def failing_balancers(fleet: Fleet) -> None:
    """Two balancers miss the rotations, and a third comes back with a disk from before them."""
    paused, cut, killed, _ = random.sample(fleet.balancers, 4)

    async def rotate_and_kill() -> None:
        await killed.kill(0.3, "empty")
        for _ in range(7):
            if await fleet.command("keys rotate"):
                break
            await asyncio.sleep(0.4)
        await killed.kill(0, "old")

    await asyncio.gather(paused.pause(LONG), cut.cut(LONG), rotate_and_kill())


async def dying_backends(fleet: Fleet) -> None:
    async def one_by_one() -> None:
        await asyncio.sleep(2)
        await (await fleet.busiest_backend()).kill(3, "old")
        await (await fleet.busiest_backend()).kill(0, "empty")
        await asyncio.sleep(2)
        await (await fleet.busiest_backend()).drain()
        await random.choice(fleet.balancers).drain()

    lost = await fleet.busiest_backend()
    await asyncio.gather(lost.vanish(16, "old"), one_by_one())


async def rarer_faults(fleet: Fleet) -> None:
    await (await fleet.busiest_backend()).pause(14)
    await asyncio.sleep(3)
    await (await fleet.busiest_backend()).cut(14)
    await asyncio.sleep(3)
    for disk in ("empty", "old"):
        await asyncio.gather(*(node.kill(1, disk) for node in fleet.balancers))
        await asyncio.sleep(4)


async def demand_certificates(fleet: Fleet) -> None:
    """No phone has one, but they hold tickets from when anyone was let in."""
    since = time.time()
    Path(CONFIG).write_text(
        fleet.settings.replace("anonymous = true", "anonymous = false")
    )
    await fleet.reload()
    note("certificates_demanded", since=since)
    await asyncio.sleep(3.5)


async def play(stage: Stage) -> None:
    fleet, full, tell_router = stage.fleet, stage.full, stage.tell_router
    # No backend dies before `dying_backends`, so until then no session may end.
    # Replayed handshakes hold the old secret for 10 s, which only a full run waits for.
    tell_router(attack=full)
    await asyncio.sleep(2)
    await replace_secret(fleet, tell_router)
    Path("secret-replaced").touch()
    tell_router(attack=True)
    await bad_reload(fleet)
    await asyncio.sleep(2)
    await slow_backends(fleet)
    copy_old_state()

    with darkness(tell_router):
        dawn = time.time() + 120 * full
        await failing_balancers(fleet)
        for _ in range(3 * full):
            await asyncio.sleep(4)
            await slow_backends(fleet)
            await asyncio.sleep(4)
            await failing_balancers(fleet)
        await asyncio.sleep(dawn - time.time())
    await asyncio.sleep(4)

    for _ in range(3 if full else 1):
        await dying_backends(fleet)
        await asyncio.sleep(4 * full)
    if full:
        await rarer_faults(fleet)
    await demand_certificates(fleet)


STORY = Story(cast, play, balancers=4, backends=4, replays=(400, 800))
