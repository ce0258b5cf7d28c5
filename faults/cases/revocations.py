"""Revoked drivers who are admitted, and others who are not."""

import asyncio
import contextlib
import json
import shutil
import time

import nats
from nats.aio.client import Client

from faults.cases.dispatch import BACKENDS_WAY, restart_with_clock, start
from faults.cases.store import wait_for_store
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, addresses, drain, setting, wait_ready
from rig.nats import Nats
from rig.network import cut, drop
from rig.process import HOMING, Probe


async def revoke(
    dispatcher: Client, headers: dict[str, str] | None = None, driver: str = "ann"
) -> None:
    """It retries, since a fleet answers `unknown` in its first seconds."""
    end = time.monotonic() + 90
    while True:
        with contextlib.suppress(
            nats.errors.TimeoutError, nats.errors.NoRespondersError
        ):
            answer = await dispatcher.request(
                f"homing.revoke.{driver}", b"", 10, headers=headers
            )
            if json.loads(answer.data)["result"] == "revoked":
                return
        need(time.monotonic() < end, "the revocation is not confirmed")
        await asyncio.sleep(0.5)


def is_admitted(fleet: Fleet, driver: str, seconds: float) -> bool:
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token(driver))
    is_confirmed = app.does("ping", seconds)
    app.kill()
    shutil.rmtree("queue")
    return is_confirmed


def expect_revoked(fleet: Fleet, otherwise: str) -> None:
    need(is_admitted(fleet, "bob", 60), "the fleet admits nobody")
    expect(not is_admitted(fleet, "ann", 30), otherwise)


@case()
def no_dispatch_ignores_revocations(control: bool) -> None:
    """A driver is revoked, and a backend with no `[dispatch]` table takes over. In the control it has one."""

    async def story() -> None:
        fleet, dispatcher = await start()
        await revoke(dispatcher)
        table = (
            setting(f'dispatch.nats="nats://{BACKENDS_WAY}:4222"') if control else []
        )
        wait_ready(fleet.backend(*table, program=HOMING).start())
        drain(fleet.backends[0])
        expect_revoked(fleet, "a revoked driver is admitted")

    asyncio.run(story())


@case(tries=3)
def held_up_lift_undoes_a_revocation(control: bool) -> None:
    """A lift is held up on its way to NATS until a later revocation is confirmed. In the control each has a sequence."""

    def headers() -> dict[str, str] | None:
        return {"Homing-Sequence": str(time.time_ns() // 1000)} if control else None

    async def story() -> None:
        fleet, dispatcher = await start()
        await revoke(dispatcher, headers())
        slow_way = "127.0.2.2"
        other = await nats.connect(f"nats://{slow_way}:4222")
        mend = drop(f"ip daddr {slow_way} meta l4proto tcp")
        lift = asyncio.create_task(
            other.request("homing.revoke.ann", b"0", 180, headers=headers())
        )
        await asyncio.sleep(1)
        await revoke(dispatcher, headers())
        need(not lift.done(), "the lift was not held up")
        mend()
        await lift
        expect_revoked(fleet, "an earlier lift undoes the revocation")

    asyncio.run(story())


@case()
def backend_waits_for_an_unreadable_ledger(control: bool) -> None:
    """The only backend restarts while its folder and ledger are away. In the control the store goes just after the restart."""

    async def story() -> None:
        fleet, _ = await start()
        [backend] = fleet.backends
        wait_for_store(backend)
        drain(backend)
        if control:
            backend.start()
            need(is_admitted(fleet, "bob", 60), "the restart failed")
        (backend.folder / "photos").rename(away := backend.folder / "away")
        if not control:
            backend.start()
        is_in = is_admitted(fleet, "ann", 30 if control else 8)
        expect(is_in == control, f"with no ledger, a driver is admitted: {is_in}")
        away.rename(backend.folder / "photos")
        expect(is_admitted(fleet, "cy", 30), "the ledger is back, and nobody gets in")

    asyncio.run(story())


@case()
def restamped_lift_supersedes_a_revocation(control: bool) -> None:
    """A lift with no sequence goes to a backend whose clock is ahead, and a revocation follows. In the control it has one."""

    async def story() -> None:
        fleet, dispatcher = await start()
        restart_with_clock(fleet, "+600")

        async def ask(body: bytes, has_sequence: bool) -> str:
            sequence = {"Homing-Sequence": str(time.time_ns() // 1000)}
            for _ in range(60):
                answer = await dispatcher.request(
                    "homing.revoke.ann",
                    body,
                    10,
                    headers=sequence if has_sequence else None,
                )
                if (result := json.loads(answer.data)["result"]) != "unknown":
                    break
                await asyncio.sleep(0.5)
            return str(result)

        result = await ask(b"0", control)
        expect(result == ("revoked" if control else "invalid"), f"the lift is {result}")
        result = await ask(b"", True)
        expect(result != "superseded", "an earlier lift supersedes a revocation")
        need(result == "revoked", f"the revocation is {result}")

    asyncio.run(story())


async def ask_across_a_cut(starts_later: bool, is_cut: bool) -> None:
    """Ann is served by a backend beside the third balancer, which NATS does not reach."""
    Nats().start()
    table = f'dispatch.nats="nats://{BACKENDS_WAY}:4222"'
    fleet = Fleet(seeds=3)
    for listen in None, None, PUBLIC:
        fleet.balancer(listen=listen).start()
    near, far = (
        fleet.backend(*setting(table), program=HOMING),
        fleet.backend(program=HOMING),
    )
    wait_ready(near.start())
    dispatcher = await nats.connect("nats://127.0.0.1:4222")

    async def ask(subject: str) -> str:
        answer = await dispatcher.request(subject, b"", 10)
        return str(json.loads(answer.data)["result"])

    await revoke(dispatcher, driver="bob")
    if not starts_later:
        wait_ready(far.start())
        await asyncio.sleep(2)
    if is_cut:
        cut(
            addresses([fleet.balancers[2], far]),
            addresses([*fleet.balancers[:2], near]),
        )
    if starts_later:
        far.start()
        need(until(lambda: "now ready" in far.process.log(), 30), "it did not join")
        await asyncio.sleep(4)
    elif is_cut:
        has_verdict = until(
            lambda: "is silent:" in fleet.balancers[0].process.log(), 40
        )
        need(has_verdict, "the backend is not declared dead")
        await asyncio.sleep(4)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping")
    for _ in range(3):
        expect(
            await ask("homing.update.ann") != "offline",
            "a driver who is served is offline",
        )
    # The far backend still reaches the ledger, and confirms through that.
    await revoke(dispatcher)
    expect(not app.does("ping", 10), "a driver who is served is revoked")


@case()
def cut_off_zone_is_left_out(control: bool) -> None:
    """A balancer and a backend are cut off together, and serve on past the verdict. The control has no cut."""
    asyncio.run(ask_across_a_cut(starts_later=False, is_cut=not control))


@case()
def newcomer_beyond_a_cut_is_left_out(control: bool) -> None:
    """A backend starts beside a balancer that is cut off, and serves a driver. The control has no cut."""
    asyncio.run(ask_across_a_cut(starts_later=True, is_cut=not control))
