"""Which doors are open, and which each driver was last read through.

All of it is a guess. Any door takes any driver's update, so a wrong one costs only time.
"""

import asyncio
import contextlib
import json
import logging
import sys
import time

import nats
from nats.aio.client import Client
from nats.aio.msg import Msg

from .door_pb2 import OFFLINE, Answer
from .link import Link
from .settings import Settings

# Backends are asked for their doors this often, and sooner when one is missed.
ASK_EVERY = 60
# The least time between two such questions, and what each open door adds to it.
GAP, GAP_A_DOOR = 0.5, 0.01
# How long the start waits for all doors once one is open, and how long for that one.
ALL_OPENING, FIRST_OPENING = 1, 10

log = logging.getLogger(__package__)


class NoDoor(ConnectionError):
    """No backend's door could be opened."""


class Directory:
    def __init__(self, client: Client, settings: Settings) -> None:
        self.client, self.settings = client, settings
        self.routes: dict[str, str] = {}
        self.open: dict[str, Link] = {}
        self.in_order: list[Link] = []
        self.links: dict[str, asyncio.Task[None]] = {}
        self.missed = asyncio.Event()
        self.backends: int | None = None
        self.last_fault = ""

    async def follow(self) -> None:
        """Keeps a link to every door, until it is cancelled."""
        inbox, subject = self.client.new_inbox(), f"{self.settings.prefix}.doors"
        notices = await self.client.subscribe(inbox, cb=self.hear)
        try:
            while True:
                with contextlib.suppress(nats.errors.Error):
                    await self.client.publish(subject, reply=inbox)
                await asyncio.sleep(GAP + GAP_A_DOOR * len(self.open))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(ASK_EVERY if self.open else 0):
                        await self.missed.wait()
                self.missed.clear()
        finally:
            with contextlib.suppress(nats.errors.Error):
                await notices.unsubscribe()
            for task in (tasks := list(self.links.values())):
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def hear(self, message: Msg) -> None:
        if not message.data:  # NATS says that nobody listens.
            return
        notice = json.loads(message.data)
        backend, address = notice["backend"], notice["address"]
        self.backends = notice["backends"]
        if not address:
            doorless = "the backends have no `[dispatch.door]` table"
            self.last_fault = self.last_fault or doorless
        elif backend not in self.links:
            link = Link(backend, address, self.settings)
            self.links[backend] = asyncio.create_task(self.keep_link(link))

    async def keep_link(self, link: Link) -> None:
        def on_open() -> None:
            self.open[link.backend] = link
            self.in_order = list(self.open.values())

        try:
            await link.run(on_open)
        except Exception as error:  # noqa: BLE001
            self.last_fault = f"{link.address}: {error!r}"
            log.info("a door is closed: %s", self.last_fault)
        finally:
            del self.links[link.backend]
            self.open.pop(link.backend, None)
            self.in_order = list(self.open.values())
            link.close()
            self.missed.set()

    async def opened(self) -> None:
        began = time.monotonic()
        while True:
            await asyncio.sleep(0.01)
            waited = time.monotonic() - began
            has_all = self.backends is not None and self.backends <= len(self.open)
            if self.open and (has_all or waited >= ALL_OPENING):
                return
            if waited >= FIRST_OPENING:
                silence = f"no backend answers on {self.settings.prefix}.doors"
                raise NoDoor(f"no door is open: {self.last_fault or silence}")

    def door_for(self, driver: str, tries: int) -> Link | None:
        """Without a route, a driver's first tries all take one way, which keeps their order, and retries take others."""
        if (own := self.open.get(self.routes.get(driver, ""))) or not self.open:
            return own
        return self.in_order[(hash(driver) + tries) % len(self.in_order)]

    def learn(self, driver: str, answer: Answer) -> None:
        if via := answer.via:
            self.routes[driver] = sys.intern(via)
            if via not in self.open:
                self.missed.set()
        elif answer.verdict == OFFLINE or answer.error:
            self.routes.pop(driver, None)
