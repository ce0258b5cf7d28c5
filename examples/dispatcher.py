"""Gives each driver a route on arrival, and prints every event.

    pip install crates/homing-dispatcher/python
    dispatcher.py FOLDER [URLS]

FOLDER has the fleet's `ca.pem`, `dispatcher.pem` and `dispatcher.key`, as `homing init` wrote them.
"""

import asyncio
import json
import sys

import nats
from homing_dispatcher import Dispatcher, Settings


async def give_route(dispatcher: Dispatcher, name: str) -> None:
    """An update can stay `unknown` for good, so the route then goes as a new one."""
    result = "unknown"
    while result in ("unknown", "backed-up"):
        result = (await dispatcher.push(name, f"route for {name}".encode())).result
        print("route", name, result, flush=True)


async def main(folder: str, urls: str = "nats://127.0.0.1:4222") -> None:
    client = await nats.connect(urls.split(","), max_reconnect_attempts=-1)
    settings = Settings(
        server_name="localhost",
        ca=f"{folder}/ca.pem",
        certificate=f"{folder}/dispatcher.pem",
        key=f"{folder}/dispatcher.key",
    )
    async with Dispatcher(client, settings) as dispatcher, asyncio.TaskGroup() as tasks:
        events = await dispatcher.events()
        print("listening", flush=True)
        async for event in events:
            text = event.body.decode(errors="replace")
            detail = json.loads(text)["delivery"] if event.kind == "photo" else text
            shown = [detail] if event.kind in ("ping", "photo") else []
            print(event.kind, event.name, *shown, flush=True)
            if event.kind == "arrived":
                tasks.create_task(give_route(dispatcher, event.name))


asyncio.run(main(*sys.argv[1:]))
