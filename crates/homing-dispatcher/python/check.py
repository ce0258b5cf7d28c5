"""Pushes numbered updates to drivers d0 and up, each after the last. The tests of dispatch run it.

    check.py FOLDER URLS DRIVERS

It prints each outcome, and each ping that it reads.
"""

import asyncio
import itertools
import sys

import nats
from homing_dispatcher import Dispatcher, Position, Settings


async def push(dispatcher: Dispatcher, driver: str) -> None:
    for number in itertools.count(1):
        body, result = f"{number} for {driver}".encode(), ""
        while result != "read":
            result = (await dispatcher.push(driver, body, sequence=number)).result
            print(driver, number, result, flush=True)


async def main(folder: str, urls: str, drivers: str) -> None:
    client = await nats.connect(
        urls.split(","), max_reconnect_attempts=-1, reconnect_time_wait=1
    )
    settings = Settings(
        server_name="localhost",
        ca=f"{folder}/ca.pem",
        certificate=f"{folder}/dispatcher.pem",
        key=f"{folder}/dispatcher.key",
    )
    async with Dispatcher(client, settings) as dispatcher, asyncio.TaskGroup() as tasks:
        # These are more than the window holds.
        crowd = (dispatcher.push("", bytes(60_000)) for _ in range(400))
        assert {it.result for it in await asyncio.gather(*crowd)} == {"invalid"}
        kept = await dispatcher.push("away", b"later", keep_seconds=60, key="route")
        assert kept.result == "kept", kept
        reached = await dispatcher.push_topic("depot 7.*", b"nobody's")
        assert reached.is_whole and not reached.drivers, reached
        events = await dispatcher.events(after=Position())
        for number in range(int(drivers)):
            tasks.create_task(push(dispatcher, f"d{number}"))
        async for event in events:
            if event.kind == "ping":
                print(event.name, event.body.decode(), "ping", flush=True)


asyncio.run(main(*sys.argv[1:]))
