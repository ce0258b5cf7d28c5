"""Prints the pings in a stream's packs, and restarts its reader after each. The tests of dispatch run it.

check_packs.py URL
"""

import asyncio
import sys

import nats
from homing_dispatcher import PackReader, Position
from homing_dispatcher.events import Place, follow


async def main(url: str) -> None:
    client, memory, position = await nats.connect(url), b"", Position()
    while True:
        reader = PackReader(memory)
        async for event in follow(client, "homing", "HOMING", Place(position), reader):
            if event.kind == "ping":
                print(event.name, event.body.decode(), event.is_outdated, flush=True)
                memory, position = reader.memory(), event.position
                break


asyncio.run(main(*sys.argv[1:]))
