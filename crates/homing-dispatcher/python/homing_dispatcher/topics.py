"""One update for a topic, which goes through NATS since every backend must hear it."""

import asyncio
import contextlib
import json
from dataclasses import dataclass, field

from nats.aio.client import Client

from .settings import Settings

# A backend answers within 10 s.
PATIENCE = 12


@dataclass(slots=True)
class Reached:
    sequence: int
    """Push under it again, to the topic or to single drivers, and no phone shows the update twice."""
    drivers: dict[str, str] = field(default_factory=dict)
    """The result of each member who was connected."""
    is_whole: bool = False
    """Every backend has reported. If not, `drivers` may lack some, who may have read it or not."""


async def ask(
    client: Client, settings: Settings, topic: str, body: bytes, sequence: int
) -> Reached:
    headers, reached = {"Homing-Sequence": str(sequence)}, Reached(sequence)
    if settings.sender:
        headers["Homing-Sender"] = settings.sender
    if not topic:
        raise ValueError("a topic needs a name")
    name = "".join(
        chr(it) if bytes([it]).isalnum() else f"%{it:02X}" for it in topic.encode()
    )
    subject, count = f"{settings.prefix}.topic.{name}", 0
    inbox = await client.subscribe(client.new_inbox())
    try:
        await client.publish(subject, body, inbox.subject, headers)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE):
                async for message in inbox.messages:
                    # NATS's own answer, that nobody listens, is empty.
                    page, count = json.loads(message.data or "{}"), count + 1
                    if page.get("result") == "invalid":
                        raise ValueError(page["error"])
                    for result, drivers in page.get("drivers", {}).items():
                        reached.drivers.update(dict.fromkeys(drivers, result))
                    if count >= page.get("pages", 0):
                        reached.is_whole = page.get("whole", False)
                        break
    finally:
        await inbox.unsubscribe()
    return reached
