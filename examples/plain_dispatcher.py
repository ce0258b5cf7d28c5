"""What dispatcher.py does, by the subjects of NATS alone, with no door and no library. It needs nats-py."""

import asyncio
import contextlib
import json
import sys
import time
from urllib.parse import unquote

import nats
from nats.aio.client import Client
from nats.aio.msg import Msg

TRIES = 4


async def give_route(client: Client, name: str) -> None:
    """An update can stay `unknown` for good, so the route then goes under a higher sequence."""
    while not (result := await push(client, name, f"route for {unquote(name)}")):
        print("route", unquote(name), "unknown", flush=True)
    print("route", unquote(name), result, flush=True)


async def push(client: Client, name: str, text: str) -> str | None:
    """Every try has the same sequence, so the phone reads this update at most once."""
    subject = f"homing.update.{name}"
    headers = {"Homing-Sequence": str(time.time_ns() // 1000)}
    for tries in range(TRIES):
        with contextlib.suppress(nats.errors.Error):  # No answer means "unknown".
            answer = await client.request(subject, text.encode(), 2, headers=headers)
            result: str = json.loads(answer.data)["result"]
            if result not in ("unknown", "backed-up"):
                return result
        await asyncio.sleep(2**tries)
    return None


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
