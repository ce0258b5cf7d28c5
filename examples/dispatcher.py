"""Gives each driver a route on arrival, and prints every event. It needs nats-py."""

import asyncio
import contextlib
import json
import sys
import time
from urllib.parse import unquote

import nats
from nats.aio.client import Client
from nats.aio.msg import Msg


async def give_route(client: Client, name: str) -> None:
    """Every try has the same sequence, so the phone reads the route at most once."""
    subject, route = f"homing.update.{name}", f"route for {unquote(name)}".encode()
    headers = {"Homing-Sequence": str(time.time_ns() // 1000)}
    while True:
        with contextlib.suppress(nats.errors.Error):  # No answer means "unknown".
            answer = await client.request(subject, route, 2, headers=headers)
            result = json.loads(answer.data)["result"]
            if result not in ("unknown", "backed-up"):
                return print("route", unquote(name), result, flush=True)
        await asyncio.sleep(1)


async def main(urls: str = "nats://127.0.0.1:4222") -> None:
    client = await nats.connect(urls.split(","), max_reconnect_attempts=-1)
    events: asyncio.Queue[Msg] = asyncio.Queue()
    for kind in "arrived", "departed", "ping", "photo":
        await client.subscribe(f"homing.{kind}.*", cb=events.put)
    await client.flush()
    print("listening", flush=True)
    async with asyncio.TaskGroup() as tasks:
        while event := await events.get():
            _, kind, name = event.subject.split(".")
            text = event.data.decode(errors="replace")
            detail = json.loads(text)["delivery"] if kind == "photo" else text
            shown = [detail] if kind in ("ping", "photo") else []
            print(kind, unquote(name), *shown, flush=True)
            if kind == "arrived":
                tasks.create_task(give_route(client, name))


asyncio.run(main(*sys.argv[1:]))
