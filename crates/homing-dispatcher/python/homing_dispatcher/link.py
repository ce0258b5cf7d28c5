"""The call to one door, and the updates that wait for its credit."""

import asyncio
import contextlib
import itertools
import time
from collections import deque
from collections.abc import Callable
from typing import NoReturn

import grpc

from .door_pb2 import BACKED_UP, UNKNOWN, Answer, Answers, Batch, Update
from .settings import Settings

PATH = "/homing.door.v1.Door/Push"
# Half of a door's credit, so that one batch travels while the last is served.
BATCH_BYTES = 128 << 10
BATCH_UPDATES = 4096
# A door writes each second, so one that is silent for this long is hung or cut off.
SILENCE = 3
# An update that has waited so long for credit is given up. A queue that has lasted for the first is no
# burst, so the second holds until it has emptied, and it ends soon after its cause.
STALE = 5, 1

CLOSED = Answer(verdict=BACKED_UP, error="the door has closed")
TOO_BUSY = Answer(verdict=BACKED_UP, error="its backend is too busy")

Call = grpc.aio.StreamStreamCall


def batched_len(update: Update) -> int:
    """No less than what it adds to a batch."""
    return update.ByteSize() + 16


class Link:
    def __init__(self, backend: str, address: str, settings: Settings) -> None:
        self.backend, self.address, self.settings = backend, address, settings
        self.queue: deque[tuple[float, int, Update, asyncio.Future[Answer]]] = deque()
        self.queued_bytes, self.is_overloaded = 0, False
        self.sent: dict[int, asyncio.Future[Answer]] = {}
        self.tags = itertools.count(1)
        # The queue has its first update, or a whole batch.
        self.filled = asyncio.Event()

    def send(self, update: Update, size: int) -> asyncio.Future[Answer]:
        answer: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()
        self.queue.append((time.monotonic(), size, update, answer))
        self.queued_bytes += size
        if len(self.queue) == 1 or self.queued_bytes >= BATCH_BYTES:
            self.filled.set()
        return answer

    def close(self) -> None:
        for answer in self.sent.values():
            settle(answer, Answer(verdict=UNKNOWN))
        while self.queue:
            settle(self.pop()[1], CLOSED)

    async def run(self, on_open: Callable[[], None]) -> None:
        """It ends only by an exception."""
        options = [
            ("grpc.ssl_target_name_override", self.settings.server_name),
            ("grpc.enable_http_proxy", 0),
            ("grpc.enable_retries", 0),
            # A shared connection would remember its failures, and wait before it dials again.
            ("grpc.use_local_subchannel_pool", 1),
        ]
        credentials = self.settings.credentials()
        async with grpc.aio.secure_channel(self.address, credentials, options) as door:
            call = door.stream_stream(PATH, written, Answers.FromString)()
            if (await self.next(call)).backend != self.backend:
                raise ConnectionError("another backend has that address now")
            on_open()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.write(call))
                await self.read(call)

    async def next(self, call: "Call[Batch, Answers]") -> Answers:
        async with asyncio.timeout(SILENCE):
            answers = await call.read()
        if not isinstance(answers, Answers):
            raise ConnectionError("the door ended the call")
        if answers.refusals:
            raise ConnectionError(answers.refusals[0].error)
        return answers

    async def read(self, call: "Call[Batch, Answers]") -> NoReturn:
        while True:
            for answer in (await self.next(call)).answers:
                if waiter := self.sent.pop(answer.tag, None):
                    settle(waiter, answer)
            now = time.monotonic()
            self.is_overloaded &= bool(self.queue)
            while self.queue and now > self.queue[0][0] + STALE[self.is_overloaded]:
                self.is_overloaded = True
                settle(self.pop()[1], TOO_BUSY)

    async def write(self, call: "Call[Batch, Answers]") -> NoReturn:
        while True:
            while not self.queue:
                self.filled.clear()
                await self.filled.wait()
            due = asyncio.get_running_loop().time() + self.settings.pace
            await call.write(self.take_batch())
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(due):
                    while self.queued_bytes < BATCH_BYTES:
                        self.filled.clear()
                        await self.filled.wait()

    def pop(self) -> tuple[Update, asyncio.Future[Answer]]:
        _, size, update, answer = self.queue.popleft()
        self.queued_bytes -= size
        return update, answer

    def take_batch(self) -> Batch:
        updates: list[Update] = []
        left = max(0, self.queued_bytes - BATCH_BYTES)
        while self.queued_bytes > left and len(updates) < BATCH_UPDATES:
            update, answer = self.pop()
            if not answer.done():
                update.tag = next(self.tags)
                self.sent[update.tag] = answer
                updates.append(update)
        return Batch(updates=updates)


def written(batch: Batch) -> bytes:
    return batch.SerializeToString()


def settle(waiter: asyncio.Future[Answer], answer: Answer) -> None:
    if not waiter.done():
        waiter.set_result(answer)
