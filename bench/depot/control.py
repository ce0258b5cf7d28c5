"""Faults that are planted in a depot, to show that its judge finds each."""

import asyncio
import json
import logging
import random
import re
import shutil
from pathlib import Path

import ledger
import nats
from layout import Layout
from nats.aio.msg import Msg

from rig.network import Device
from rig.packs import unpack

FINDINGS = [
    "wrong answers of read",
    "answers of offline that no arrival followed",
    "tries that were read though they were said to send nothing",
    "phones whose topics were answered wrongly",
    "echoes for revoked drivers",
    "receipts for revoked drivers",
    "pings lost, repeated or out of order",
    "photos that are missing or damaged",
    "ledgers whose events are not one for each photo",
]


def mislead(layout: Layout) -> None:
    """Answers some requests before the fleet can, and saves some pings again under another run."""

    async def revoke(request: Msg) -> None:
        await request.respond(b'{"result": "revoked"}')

    async def reach(request: Msg) -> None:
        await request.respond(b'{"drivers": {"read": ["7"]}}')

    async def listen() -> None:
        async def answer(letter: Msg) -> None:
            if reply := re.search(r"homing\.fleet\.\w+\.door\.\d+", letter.reply):
                result = {"result": random.choice(["read", "offline"])}
                await client.publish(reply[0], json.dumps(result).encode())

        async def repeat(pack: Msg) -> None:
            if pack.data and random.random() < 0.01:
                run = next(unpack(pack.data)).run.to_bytes(8, "little")
                await client.publish(pack.subject, pack.data.replace(run, b"impostor"))

        # NATS draws a member of the group, and prefers those of the sender's own server.
        for url in layout.nats_urls() * 10:
            client = await nats.connect(url)
            await client.subscribe("homing.revoke.>", "backends", cb=revoke)
            await client.subscribe("homing.topic.>", "backends", cb=reach)
        await client.subscribe("homing.fleet.*.in", cb=answer)
        await client.subscribe("homing.pings.0", cb=repeat)
        await asyncio.Future()

    logging.getLogger("nats").setLevel(logging.CRITICAL)
    asyncio.run(listen())


def lose_photos_and_a_receipt(layout: Layout, photos: Path, judge: Device) -> None:
    for driver in photos.glob("*/photos/v2/photos/[0-9]*"):
        shutil.rmtree(driver, ignore_errors=True)
    oldest = "(SELECT min(at_us) FROM homing.photos)"
    delete = f"DELETE FROM homing.photos WHERE at_us = {oldest}"
    ledger.sql(layout.ledger[0], delete, enter=judge.enter)
