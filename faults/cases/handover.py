"""An update is `read` only if the app has seen it, and a phone shows it only once."""

import asyncio
import json
import signal
from pathlib import Path

from faults.cases.dispatch import ask, pause, settle, start, start_app
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Probe, Process


@case(tries=5)
def read_while_the_app_stalls(control: bool) -> None:
    """The thread that calls `recv` stalls for 3 s after each write or wake-up. In the control it does not."""

    async def story() -> None:
        fleet, dispatcher = await start()
        app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
        app.do("ping")
        app.tell("update")
        if not control:
            # Without `-f` the library's own threads run on.
            stall = "-e", "inject=write,futex:delay_exit=3000000"
            tracer = Process("strace", "strace", *stall, "-p", app.child.pid)
            need(until(lambda: "attached" in tracer.log(), 30), "there is no stall")
        for _ in range(600):
            answer = await dispatcher.request(
                "homing.update.ann", b"route", 30, headers={"Homing-Sequence": "1"}
            )
            result = json.loads(answer.data)["result"]
            if result not in ("unknown", "backed-up"):
                break
            await asyncio.sleep(0.1)
        need(result == "read", f"the update is {result}")
        is_seen = app.line(10 if control else 0.5)
        expect(is_seen, "an update is read while the app has not seen it")

    asyncio.run(story())


@case()
def cancelled_call_loses_an_update(control: bool) -> None:
    """The result of `nextUpdate` is dropped unnoticed. The control drops that of `peekUpdate`, which is all that Kotlin has."""

    async def story() -> None:
        fleet, dispatcher = await start()
        app = Probe("app", PUBLIC, fleet.ca, fleet.token())
        app.do("up lo 1 127.0.0.1", "open", "ping")
        app.tell("peek" if control else "next")
        for _ in range(30):
            result, _ = await ask(dispatcher, 1)
            if is_dropped := app.line(1):
                break
        need(is_dropped, "the call does not return")
        result, _ = await ask(dispatcher, 1)
        expect(result != "read", "an update is read that the app has not seen")
        expect(app.does("peek", 30), "the app never sees the update")

    asyncio.run(story())


@case()
def cancelled_call_loses_an_outcome(control: bool) -> None:
    """The result of `nextPhotoOutcome` is dropped in the same way. The control calls `peekPhotoOutcome`."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    app = Probe("app", PUBLIC, fleet.ca, fleet.token())
    app.do("up lo 1 127.0.0.1", "open", "ping", "enqueue 1", seconds=60)
    app.do("peek-outcome" if control else "receipt", "enqueue 2", seconds=60)
    _, delivery = app.do("peek-outcome", seconds=60)
    expect(delivery == 1, "the app never sees a photo's outcome")


@case()
def restarted_app_shows_an_update_again(control: bool) -> None:
    """An app reads an update and is killed, and the update is retried. In the control a new one is sent."""

    async def story() -> None:
        fleet, dispatcher = await start()
        shown = []
        for sequence in 1, 1 + control:
            app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
            app.do("ping")
            app.tell("update")
            need(await settle(dispatcher, sequence) == "read", "the update is unread")
            shown.append(app.line(5))
            app.kill()
        need(shown[0], "the update is not shown")
        expect(bool(shown[1]) == control, "an update is shown twice")

    asyncio.run(story())


@case()
def two_phones_show_one_update(control: bool) -> None:
    """A driver's newer phone is paused when an update comes, and wakes once the older has read it. In the control it runs.

    Both may show it, since each has its own memory, but neither does so twice.
    """

    async def story() -> None:
        fleet, dispatcher = await start()
        older = start_app(fleet, 2)
        Path("queue").rename("old-queue")
        newer = start_app(fleet, 2)
        if not control:
            pause(newer)
        need(await settle(dispatcher, 1) == "read", "the update is unread")
        newer.child.send_signal(signal.SIGCONT)
        need(await settle(dispatcher, 1) == "read", "the retry is unread")
        for app in older, newer:
            shown = [app.line(5), app.line(1)]
            need(shown[0] or (app is older) == control, "the update is not shown")
            expect(not shown[1], "a phone shows an update twice")

    asyncio.run(story())


@case()
def first_photo_waits_for_a_token(control: bool) -> None:
    """An app that has named its driver and has no valid token queues a photo in a new folder. In the control it has a token."""
    fleet = Fleet()
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token() if control else "none")
    expect(app.does("enqueue parcel", 60), "the photo is not queued without a token")
