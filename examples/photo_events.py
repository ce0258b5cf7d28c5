"""Prints every photo's event in order and with no gap, however long it was away. It needs nats-py.

    photo_events.py FILE [URLS]

FILE remembers how far it has come. A live event only says that there is something to fetch.
"""

import asyncio
import contextlib
import json
import sys
from pathlib import Path
from typing import Any

import nats
from nats.aio.client import Client
from nats.aio.msg import Msg


async def fetch(client: Client, request: object) -> Any:
    while True:
        with contextlib.suppress(nats.errors.Error):  # No answer means "unknown".
            reply = await client.request(
                "homing.photos", json.dumps(request).encode(), 2
            )
            if "events" in (answer := json.loads(reply.data)):
                return answer
            print(answer["error"], file=sys.stderr)
        await asyncio.sleep(1)


async def main(file: str, urls: str = "nats://127.0.0.1:4222") -> None:
    client = await nats.connect(urls.split(","), max_reconnect_attempts=-1)
    has_news, memory = asyncio.Event(), Path(file)

    async def hear(_: Msg) -> None:
        has_news.set()

    await client.subscribe("homing.photo.*", cb=hear)
    places = json.loads(memory.read_text()) if memory.exists() else [{"part": 0}]
    while True:
        has_news.clear()
        for part in range(len(places)):
            answer = await fetch(client, places[part])
            if answer["result"] == "trimmed":
                print("the oldest events have been deleted", file=sys.stderr)
            for event in answer["events"]:
                print(event["driver"], event["delivery"], event["key"], flush=True)
            places[part] = answer["next"]
            added = range(len(places), answer["parts"])  # A split adds parts.
            places += [{"part": part} for part in added]
            if added or answer["next"]["after"] < answer["last"]:
                has_news.set()
        draft = memory.with_name(f"{memory.name}.new")
        draft.write_text(json.dumps(places))
        draft.replace(memory)
        # The last live event may be lost too, so it also asks now and then.
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(has_news.wait(), 5)


asyncio.run(main(*sys.argv[1:]))
