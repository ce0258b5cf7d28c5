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


async def push(client: Client, name: str, update: bytes) -> str:
    """Every try has the same sequence, so the phone reads the update at most once."""
    headers = {"Homing-Sequence": str(time.time_ns() // 1000)}
    subject = f"homing.update.{name}"
    while True:
        with contextlib.suppress(nats.errors.Error):  # No answer means "unknown".
            answer = await client.request(subject, update, 2, headers=headers)
            result: str = json.loads(answer.data)["result"]
            if result not in ("unknown", "backed-up"):
                return result
        await asyncio.sleep(1)


async def handle(client: Client, message: Msg) -> None:
    _, kind, name = message.subject.split(".")
    driver, text = unquote(name), message.data.decode(errors="replace")
    detail = json.loads(text)["delivery"] if kind == "photo" else text
    print(kind, driver, *([detail] if kind in ("ping", "photo") else []), flush=True)
    if kind == "arrived":
        result = await push(client, name, f"route for {driver}".encode())
        print("route", driver, result, flush=True)


async def main(urls: str = "nats://127.0.0.1:4222") -> None:
    client = await nats.connect(urls.split(","), max_reconnect_attempts=-1)
    async with asyncio.TaskGroup() as tasks:

        async def start(message: Msg) -> None:
            tasks.create_task(handle(client, message))

        for kind in "arrived", "departed", "ping", "photo":
            await client.subscribe(f"homing.{kind}.*", cb=start)
        await client.flush()
        print("listening", flush=True)
        await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
