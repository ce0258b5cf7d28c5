"""The company's dispatch system. It pushes updates to drivers, and notes all that it hears."""

import asyncio
import itertools
import json
import time
from contextlib import suppress
from pathlib import Path

import nats
from nats.aio.client import Client
from nats.aio.msg import Msg

from rig.photos import escape

from . import plan
from .notes import note, note_lateness, until_input_closes

PATIENCE = 10
# Updates to one driver go this many at once, so that they can change places.
BURST = 2
# An update that an app was taking when it was killed stays `unknown`, and is given up.
DOUBTS = 4
# By phone, the backend that gave the last answer, if that was `read`.
VIA: dict[int, str | None] = {}


async def ask(
    client: Client, subject: str, body: str, **headers: str
) -> dict[str, str]:
    with suppress(nats.errors.Error):
        answer = await client.request(subject, body.encode(), PATIENCE, headers=headers)
        return dict(json.loads(answer.data))
    return {"result": "unknown"}


def last_kill() -> int:
    """The story touches this file whenever the app has died."""
    file = Path("app_killed")
    return file.stat().st_mtime_ns if file.exists() else 0


async def push(client: Client, phone: plan.Phone, sequence: int) -> None:
    """Retries under one sequence, as the manual says to."""
    text, headers = f"{phone.number}/{sequence}", {"Homing-Sequence": str(sequence)}
    doubts, kill, began = 0, last_kill(), time.time()
    while doubts < DOUBTS:
        since = time.time()
        note("pushing", phone=phone.number, text=text)
        via = phone.via and VIA.get(phone.number)
        way = f"via.{via}" if via else "update"
        subject = f"homing.{way}.{escape(phone.driver)}"
        answer = await ask(client, subject, text, **headers)
        result = answer["result"]
        VIA[phone.number] = answer.get("via") if result == "read" else None
        note("pushed", phone=phone.number, text=text, since=since, result=result)
        if result not in ("unknown", "backed-up"):
            return
        at_once = "sequence" in answer and time.time() - since < 1
        doubted = phone.app == "library" and result == "unknown" and at_once
        doubts = doubts + 1 if doubted and last_kill() != kill else 0
        await asyncio.sleep(0.5)
    note("given_up", phone=phone.number, text=text, since=began)


async def update(client: Client, phone: plan.Phone) -> None:
    sequences = itertools.count(time.time_ns() // 1000)
    while True:
        await asyncio.sleep(0.3)
        await asyncio.gather(
            *(push(client, phone, next(sequences)) for _ in range(BURST))
        )


async def revoke(client: Client, phone: plan.Phone) -> None:
    """Keeps a driver out for as long as the file `revoked` exists."""
    subject = f"homing.revoke.{escape(phone.driver)}"
    for kind, body, exists in (("revoked", "", True), ("reinstated", "0", False)):
        while Path("revoked").exists() != exists:
            await asyncio.sleep(0.1)
        since = time.time()
        sequence = {"Homing-Sequence": str(time.time_ns() // 1000)}
        while (await ask(client, subject, body, **sequence))["result"] != "revoked":
            await asyncio.sleep(0.5)
        note(kind, phone=phone.number, since=since)


async def call_the_roll(client: Client) -> None:
    while True:
        since, inbox = time.time(), client.new_inbox()
        answers = await client.subscribe(inbox)
        await client.publish("homing.online", reply=inbox)
        await asyncio.sleep(2)
        messages = [await answers.next_msg() for _ in range(answers.pending_msgs)]
        # NATS itself answers, with an empty message, if no backend is subscribed.
        pages = [json.loads(message.data) for message in messages if message.data]
        note("roll_call", since=since, pages=pages)
        await answers.unsubscribe()


async def heard(message: Msg) -> None:
    _, topic, name = message.subject.split(".", 2)
    note("heard", topic=topic, name=name, text=message.data.decode(errors="replace"))


async def ignore(error: Exception) -> None:
    """The story kills NATS servers, and the client reconnects by itself."""


async def main() -> None:
    client = await nats.connect(
        plan.NATS,
        dont_randomize=True,
        max_reconnect_attempts=-1,
        reconnect_time_wait=0.2,
        error_cb=ignore,
    )
    for topic in ("ping", "photo", "arrived", "departed"):
        await client.subscribe(f"homing.{topic}.>", cb=heard)
    phones = plan.load().values()
    jobs = [update(client, phone) for phone in phones if phone.dispatched]
    jobs += [revoke(client, phone) for phone in phones if phone.revoked]
    jobs.append(call_the_roll(client))
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(job) for job in (*jobs, note_lateness("dispatch"))]
        await until_input_closes()
        for task in tasks:
            task.cancel()
    await client.close()


if __name__ == "__main__":
    asyncio.run(main())
