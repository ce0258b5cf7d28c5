"""Numbers updates, holds them to a window, and retries them unchanged."""

import asyncio
import contextlib
import itertools
import json
import random
import time
from collections import deque
from collections.abc import AsyncIterator
from dataclasses import dataclass
from datetime import datetime
from typing import Self

from nats.aio.client import Client

from .directory import Directory
from .door_pb2 import BACKED_UP, Answer, Update
from .events import Event, Place, Position, follow, unix_us
from .link import BATCH_BYTES, TOO_BUSY, batched_len
from .packs import PackReader
from .settings import Settings
from .topics import Reached, ask

# The pause before a retry doubles from the first to the second.
FIRST_PAUSE, LAST_PAUSE = 0.05, 2
# What an update counts for in the window, beside its bytes.
WEIGHT = 512
RESULTS = "unknown", "read", "offline", "backed-up", "superseded", "invalid", "kept"
NO_DOOR = Answer(verdict=BACKED_UP, error="no door is open")


@dataclass(frozen=True, slots=True)
class Outcome:
    result: str
    """As in `docs/dispatch.md`. It is `unknown` or `backed-up` only once the library has given up.
    After `backed-up`, no try has sent anything."""
    sequence: int
    is_in_doubt: bool = False
    """Some try's fate is unknown, so a phone may have shown the update, even if it is now `offline` or `superseded`."""
    error: str = ""
    """Why the last try was refused, if that is known."""


class Window:
    """Room for bytes, which is given out in the order that it was asked for."""

    def __init__(self, room: int) -> None:
        self.room = room
        self.waiting: deque[tuple[int, asyncio.Future[None]]] = deque()

    async def take(self, size: int) -> None:
        if not self.waiting and size <= self.room:
            self.room -= size
            return
        turn: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.waiting.append((size, turn))
        try:
            await turn
        except asyncio.CancelledError:
            self.give_back(0 if turn.cancelled() else size)
            raise

    def give_back(self, size: int) -> None:
        self.room += size
        while self.waiting:
            wanted, turn = self.waiting[0]
            if not turn.cancelled():
                if wanted > self.room:
                    return
                self.room -= wanted
                turn.set_result(None)
            self.waiting.popleft()


class Dispatcher:
    """Use it in `async with`, which opens every door that answers, and raises `NoDoor` if none does."""

    def __init__(self, client: Client, settings: Settings) -> None:
        settings.credentials()  # A missing file should show now, and not at each dial.
        self._client, self._settings = client, settings
        self._directory = Directory(client, settings)
        self._window = Window(max(settings.window_bytes, BATCH_BYTES + WEIGHT))
        self._last_sequence = 0

    async def __aenter__(self) -> Self:
        self._following = asyncio.create_task(self._directory.follow())
        try:
            await self._directory.opened()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        self._following.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self._following

    async def push(
        self,
        driver: str,
        body: bytes,
        *,
        keep_seconds: int = 0,
        key: str = "",
        sequence: int | None = None,
    ) -> Outcome:
        """Waits for room in the window, and tries until the answer is final or the patience is spent.

        Run many at once. A driver's updates can overtake each other, so await each if every one must be read.
        The sequence is the time in Unix microseconds. Give an earlier outcome's to try that update again.
        """
        sequence = self._next_sequence() if sequence is None else sequence
        update = Update(
            driver=driver,
            sequence=sequence,
            body=body,
            sender=self._settings.sender,
            keep_seconds=keep_seconds,
            key=key,
        )
        if (size := batched_len(update)) > BATCH_BYTES:
            return Outcome("invalid", sequence, error="the update is too large")
        await self._window.take(size + WEIGHT)
        try:
            return await self._insist(driver, update, size)
        finally:
            self._window.give_back(size + WEIGHT)

    async def push_topic(
        self, topic: str, body: bytes, *, sequence: int | None = None
    ) -> Reached:
        """Makes one try for every connected driver whose token names the topic."""
        sequence = self._next_sequence() if sequence is None else sequence
        return await ask(self._client, self._settings, topic, body, sequence)

    def _next_sequence(self) -> int:
        self._last_sequence = max(self._last_sequence + 1, time.time_ns() // 1000)
        return self._last_sequence

    async def _insist(self, driver: str, update: Update, size: int) -> Outcome:
        deadline = time.monotonic() + self._settings.patience
        pause, is_in_doubt = FIRST_PAUSE, False
        for tries in itertools.count():
            link = self._directory.door_for(driver, tries)
            answer = await link.send(update, size) if link else NO_DOOR
            if answer is not TOO_BUSY:
                self._directory.learn(driver, answer)
            result = RESULTS[answer.verdict if 0 < answer.verdict < len(RESULTS) else 0]
            if result not in ("unknown", "backed-up"):
                break
            is_in_doubt |= result == "unknown"
            if answer is TOO_BUSY or time.monotonic() + pause >= deadline:
                result = "unknown" if is_in_doubt else result
                break
            await asyncio.sleep(pause * random.uniform(0.5, 1))
            pause = min(LAST_PAUSE, 2 * pause)
        return Outcome(result, update.sequence, is_in_doubt, answer.error)

    async def events(
        self,
        stream: str = "HOMING",
        after: Position | None = None,
        packs: PackReader | None = None,
    ) -> AsyncIterator[Event]:
        """The events that a stream holds after a position, or else all from now on. They wait through any outage.
        What it has lost since that position is given as an event of the kind `missed`."""
        info = await self._client.jetstream().stream_info(stream)
        if after is None:
            # As if it had read the last message, whose time the client leaves out.
            reply = await self._client.request(f"$JS.API.STREAM.INFO.{stream}", b"", 5)
            state = json.loads(reply.data)["state"]
            saved_us = unix_us(datetime.fromisoformat(state["last_ts"]))
            after = Position(state["last_seq"], max(unix_us(info.created), saved_us))
        elif after == Position():
            after = Position(max(info.state.first_seq - 1, 0), unix_us(info.created))
        place = Place(after)
        return follow(
            self._client, self._settings.prefix, stream, place, packs or PackReader()
        )
