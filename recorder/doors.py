"""The recorder's way through doors, by the Python library."""

import sys
from contextlib import AsyncExitStack
from dataclasses import replace
from pathlib import Path

from nats.aio.client import Client

from rig.process import ROOT

sys.path.append(str(ROOT / "crates/homing-dispatcher/python"))

from homing_dispatcher import Dispatcher, Settings

__all__ = ["Dispatcher", "open_doors"]

SENDERS = "", "routes", "hasty", "notes", "plans", "topics"


async def open_doors(link: Client, fleet: Path) -> dict[str, Dispatcher]:
    """One for each sender. It makes no retries, so that the record has every try."""
    settings = Settings(
        server_name="localhost",
        ca=fleet / "ca.pem",
        certificate=fleet / "dispatcher.pem",
        key=fleet / "dispatcher.key",
        patience=0,
    )
    keep_open = AsyncExitStack().enter_async_context
    return {
        it: await keep_open(Dispatcher(link, replace(settings, sender=it)))
        for it in SENDERS
    }
