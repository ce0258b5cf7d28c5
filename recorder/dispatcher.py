"""Pushes updates, revokes drivers, follows events, and writes all of it as JSON lines.

    dispatcher NATS_URL STORE LEDGER_URL STREAM DRIVER...

STORE is a folder or an S3 endpoint. Its cues are `doors FLEET`, `start`, `keep`, `quiet` and `lead SERVER`.
"""

import asyncio
import hashlib
import itertools
import json
import os
import random
import sys
import time
import traceback
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import asdict
from functools import partial
from pathlib import Path
from time import monotonic as now
from typing import Any, TypeVar

import nats
from nats.aio.client import Client
from nats.aio.msg import Msg

from recorder.doors import Dispatcher, open_doors
from recorder.site import KINDS
from rig import packs, photos, postgres
from rig.process import run

T = TypeVar("T")
# No phone has these drivers.
ABSENT = [9001, 9002, 9010]
TASKS: set[asyncio.Task[Any]] = set()


def log(kind: str, /, **rest: object) -> None:
    sys.stdout.write(json.dumps({"e": kind, "t": now(), **rest}) + "\n")


def spawn(work: Coroutine[Any, Any, object]) -> None:
    """If it fails, the dispatcher ends."""

    def reap(task: asyncio.Task[Any]) -> None:
        TASKS.remove(task)
        if error := task.exception():
            traceback.print_exception(error)
            os._exit(1)

    TASKS.add(task := asyncio.create_task(work))
    task.add_done_callback(reap)


async def patiently(call: Callable[[], Awaitable[T]]) -> T:
    for _ in range(40):
        with suppress(nats.errors.Error, TimeoutError):
            return await call()
        await asyncio.sleep(0.5)
    return await call()


async def note_stalls() -> None:
    while True:
        before = now()
        await asyncio.sleep(0.02)
        if now() - before > 0.15:
            log("lag", who="dispatcher", since=before)
        sys.stdout.flush()


class Requests:
    def __init__(self, link: Client, ledger: str, drivers: list[int]) -> None:
        self.link, self.ledger, self.drivers = link, ledger, drivers
        self.revocable = {it for it in drivers if it % 16 == 5}
        self.is_quiet = False
        self.doors: dict[str, Dispatcher] = {}

    def start(self) -> None:
        for driver in self.drivers + ABSENT:
            spawn(self.send_in_turn(driver, None))
            if driver % 3 == 0:
                spawn(self.send_in_turn(driver, "routes"))
            if driver % 7 == 0:
                spawn(self.send_hastily(driver))
        spawn(self.do_chores())
        if self.doors:
            spawn(self.send_to_topic())

    def start_keeping(self) -> None:
        for driver in self.drivers + ABSENT:
            # These include the drivers who are revoked for a while, and so are away.
            if driver % 4 == 1 or driver >= 2000:
                spawn(self.keep_in_turn(driver, "notes", {}))
                spawn(self.keep_in_turn(driver, "plans", {"Homing-Key": "today"}))

    async def ask(
        self,
        subject: str,
        body: bytes,
        headers: dict[str, str] | None,
        patience: float = 7,
    ) -> dict[str, Any]:
        try:
            answer = await self.link.request(subject, body, patience, headers=headers)
            return dict(json.loads(answer.data))
        except nats.errors.NoRespondersError:
            return {"result": "no-responders"}
        except TimeoutError:
            return {"result": "no-answer"}

    async def ask_either_way(
        self,
        way: str,
        driver: int,
        body: bytes,
        headers: dict[str, str],
        patience: float = 7,
    ) -> dict[str, Any]:
        """With doors, it tosses a coin for each try."""
        door = self.doors.get(headers.get("Homing-Sender", ""))
        if not door or random.random() < 0.5:
            return await self.ask(f"homing.{way}.d{driver}", body, headers, patience)
        outcome = await door.push(
            f"d{driver}",
            body,
            sequence=int(headers["Homing-Sequence"]),
            keep_seconds=int(headers.get("Homing-Keep", 0)),
            key=headers.get("Homing-Key", ""),
        )
        return {"result": outcome.result, "error": outcome.error, "door": True}

    async def send_to_topic(self) -> None:
        async def send(sequence: int) -> None:
            head, since = f"topic {sequence}", now()
            sha = hashlib.sha256(head.encode()).hexdigest()[:16]
            log("push_topic", head=head, sha=sha, sequence=sequence)
            push = self.doors["topics"].push_topic
            reached = await push("depot", head.encode(), sequence=sequence)
            log("pushed_topic", head=head, since=since, **asdict(reached))

        for sequence in itertools.count(1):
            await asyncio.sleep(3 * random.random())
            if self.is_quiet:
                return
            spawn(send(sequence))

    async def push(
        self,
        driver: int,
        sender: str | None,
        sequence: int,
        attempt: object,
        via: str | None = None,
    ) -> dict[str, Any]:
        """Each try has a body of its own, so the record says which try the phone showed."""
        head = f"d{driver} {sender or '-'} {sequence} {attempt}"
        size = min(65_400, int(40 / max(random.random(), 1e-4)))
        body = head.encode() + b"\n" + random.randbytes(size)
        headers = {"Homing-Sequence": str(sequence)}
        if sender:
            headers["Homing-Sender"] = sender
        log(
            "push",
            head=head,
            sha=hashlib.sha256(body).hexdigest()[:16],
            via=via,
            size=len(body),
        )
        way = f"via.{via}" if via else "update"
        answer = await self.ask_either_way(way, driver, body, headers)
        log("pushed", head=head, **answer)
        return answer

    async def is_next_due(self, driver: int) -> bool:
        await asyncio.sleep(2 * (0.3 if driver % 10 == 0 else 4) * random.random())
        return not self.is_quiet

    async def send_in_turn(self, driver: int, sender: str | None) -> None:
        """Waits for each answer, and retries."""
        via, sequence = None, 0
        while await self.is_next_due(driver):
            sequence += 1
            for attempt in range(random.choice([1, 2, 8])):
                answer = await self.push(driver, sender, sequence, attempt, via)
                via = answer.get("via") if driver % 2 else None
                is_read = answer["result"] == "read"
                if self.is_quiet or (is_read and random.random() < 0.9):
                    break
                await asyncio.sleep(random.random())

    async def keep_in_turn(self, driver: int, sender: str, key: dict[str, str]) -> None:
        """Retries each update until it is read or kept."""
        sequence = 0
        while await self.is_next_due(driver):
            sequence += 1
            headers = {
                "Homing-Sender": sender,
                "Homing-Sequence": str(sequence),
                "Homing-Keep": "3600",
            }
            head, result = f"d{driver} {sender} {sequence} 0", ""
            log("push", head=head, sha=hashlib.sha256(head.encode()).hexdigest()[:16])
            while result not in ("read", "kept") and not self.is_quiet:
                since, update = now(), (driver, head.encode(), headers | key)
                result = (await self.ask_either_way("update", *update, 10))["result"]
                log(
                    "asked_to_keep",
                    head=head,
                    since=since,
                    result=result,
                    has_key=bool(key),
                )
                await asyncio.sleep(random.random())

    async def send_hastily(self, driver: int) -> None:
        """Lets its requests overtake each other."""
        turn = 0
        while await self.is_next_due(driver):
            turn += 1
            for n, ahead in enumerate(random.choices(range(6), k=3)):
                spawn(self.push(driver, "hasty", 3 * turn + ahead, f"{turn}.{n}"))

    async def revoke_for_a_while(self, driver: int) -> None:
        await self.revoke(driver, random.choice(["", str(int(time.time()) + 200_000)]))
        for _ in range(random.randrange(4, 25)):
            await asyncio.sleep(0 if self.is_quiet else 1)
        await self.revoke(driver, "0")
        self.revocable.add(driver)

    async def revoke(self, number: int, until: str) -> None:
        driver, headers = f"d{number}", {"Homing-Sequence": str(time.time_ns() // 1000)}
        while True:
            since = now()
            log("revoke", driver=driver, body=until)
            subject = f"homing.revoke.{driver}"
            answer = await self.ask(subject, until.encode(), headers, 11)
            log("revoked", driver=driver, body=until, since=since, **answer)
            if answer["result"] == "revoked":
                break
            await asyncio.sleep(0.5)
        query = f"SELECT until_s FROM revocations WHERE driver = '{driver}'"
        psql = "timeout", 3, postgres.program("psql"), "-XAt", self.ledger, "-c", query
        done = await asyncio.to_thread(run, *psql, check=False)
        if not done.returncode:
            log("saved", driver=driver, body=until, row=done.stdout.strip())

    async def ask_who_is_online(self) -> None:
        since, inbox = now(), self.link.new_inbox()
        answers = await self.link.subscribe(inbox)
        await self.link.publish("homing.online", reply=inbox)
        await asyncio.sleep(1)
        messages = [await answers.next_msg() for _ in range(answers.pending_msgs)]
        await answers.unsubscribe()
        pages = [json.loads(it.data) for it in messages if it.data]
        log("online", since=since, pages=pages)

    async def ask_badly(self) -> None:
        requests: list[tuple[str, bytes, dict[str, str] | None]] = [
            ("d1000", b"", {"Homing-Sequence": "x"}),
            ("d1000", bytes(65_537), None),
            ("x" * 65, b"", None),
        ]
        name, body, headers = random.choice(requests)
        log("malformed", **await self.ask(f"homing.update.{name}", body, headers))

    async def do_chores(self) -> None:
        for turn in itertools.count():
            await asyncio.sleep(1)
            if not self.is_quiet and turn % 2 == 0 and self.revocable:
                self.revocable.remove(driver := random.choice([*self.revocable]))
                spawn(self.revoke_for_a_while(driver))
            if turn % 4 == 0:
                spawn(self.ask_who_is_online())
            if turn % 4 == 2:
                spawn(self.ask_badly())


class Events:
    def __init__(self, link: Client, store: str, stream: str) -> None:
        self.link, self.store, self.stream = link, photos.open_store(store), stream
        self.js = link.jetstream()

    async def listen(self) -> None:
        for kind in KINDS:
            await self.link.subscribe(f"homing.{kind}.>", cb=self.hear)
        await self.link.subscribe("homing.pings.*", cb=self.hear_pack)
        await self.link.flush()
        log("listening")

    async def hear_pack(self, message: Msg) -> None:
        for it in packs.unpack(message.data):
            log(
                "on_ping",
                subject=f"homing.ping.{it.driver}",
                id=f"{it.driver}.{it.run:x}.{it.number}",
                name=it.body.decode(),
                ms=it.time_ms,
                reply=message.reply,
            )

    async def hear(self, message: Msg) -> None:
        kind, headers = message.subject.split(".")[1], message.headers or {}
        event = {"subject": message.subject, "id": headers.get("Nats-Msg-Id")}
        if kind == "ping":
            name, ms = message.data.decode(), int(headers["Homing-Time-Ms"])
            return log("on_ping", **event, name=name, ms=ms, reply=message.reply)
        log(
            f"on_{kind}",
            **event,
            **(body := json.loads(message.data)),
            reply=message.reply,
        )
        share = 1 if isinstance(self.store, photos.Folder) else 0.1
        if kind == "photo" and body.get("key") and random.random() < share:
            spawn(self.look_up(body))

    async def look_up(self, event: dict[str, Any]) -> None:
        # A store that is down says nothing either way.
        with suppress(*photos.OUTAGES):
            photo = await asyncio.to_thread(self.store.read, event["key"])
            found = None if photo is None else len(photo)
            log("looked", key=event["key"], bytes=event["bytes"], found=found)

    async def lead(self, server: str) -> None:
        """Has the stream hold elections until that server leads it."""
        step_down = f"$JS.API.STREAM.LEADER.STEPDOWN.{self.stream}"
        while True:
            info = await patiently(lambda: self.js.stream_info(self.stream))
            if info.cluster and info.cluster.leader == server:
                return log("led", server=server)
            await patiently(lambda: self.link.request(step_down))
            await asyncio.sleep(0.5)

    async def fetch_photos(self) -> None:
        """Asks for every photo's event, as a program does that was away from the start."""
        place: dict[str, int] = {}
        while True:
            ask = partial(
                self.link.request, "homing.photos", json.dumps(place).encode(), 5
            )
            answer = json.loads((await patiently(ask)).data)
            if answer["result"] == "unknown":
                continue
            for event in answer["events"]:
                log("fetched", **event)
            if (place := answer["next"])["after"] == answer["last"]:
                return

    async def read_stream(self) -> None:
        """Writes out all that the stream has kept."""
        js, stream, at, pings = self.js, self.stream, 0, packs.Reader()
        last = (await patiently(lambda: js.stream_info(stream))).state.last_seq
        reader = await patiently(
            lambda: js.subscribe("homing.>", stream=stream, ordered_consumer=True)
        )
        while at < last:
            message = await reader.next_msg(30)
            at, kind = message.metadata.sequence.stream, message.subject.split(".")[1]
            if kind == "ping":
                id = (message.headers or {}).get("Nats-Msg-Id")
                log("kept_ping", at=at, id=id, name=message.data.decode())
            elif kind == "pings":
                for place, it in enumerate(pings.read(message.data)):
                    id = f"{it.driver}.{it.run:x}.{it.number}"
                    log("kept_ping", at=at + place / 1e5, id=id, name=it.body.decode())
            else:
                log(f"kept_{kind}", at=at, **json.loads(message.data))


async def main(url: str, store: str, ledger: str, stream: str, *drivers: str) -> None:
    link = await nats.connect(url, pending_size=64 << 20)
    requests = Requests(link, ledger, [int(it) for it in drivers])
    events = Events(link, store, stream)
    await events.listen()
    spawn(note_stalls())
    while cue := (await asyncio.to_thread(sys.stdin.readline)).split():
        match cue:
            case ["doors", fleet]:
                requests.doors = await open_doors(link, Path(fleet))
            case ["start"]:
                requests.start()
            case ["keep"]:
                requests.start_keeping()
            case ["lead", server]:
                await events.lead(server)
            case ["quiet"]:
                requests.is_quiet = True
    await events.fetch_photos()
    await events.read_stream()
    sys.stdout.flush()
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
