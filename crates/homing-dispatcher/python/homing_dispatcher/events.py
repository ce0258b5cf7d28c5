"""Reads the fleet's events from their stream, in order and each once."""

import asyncio
import contextlib
import json
import logging
from collections.abc import AsyncGenerator, AsyncIterator, Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import NamedTuple
from urllib.parse import unquote

import nats
from google.protobuf.message import DecodeError
from nats.aio.client import Client
from nats.aio.msg import Msg
from nats.js.api import AckPolicy, ConsumerConfig, DeliverPolicy

from .packs import PackReader
from .packs_pb2 import Pack

KINDS = "ping", "arrived", "departed", "photo", "quiet", "gone"
# A consumer lives on one server, which answers each pull within this time. After twice that, another is made.
PULL_S = 1
PULL_MESSAGES = 500
# NATS drops a client that it cannot write to in time, and so many packs are 48 MB.
PULL_BYTES = 4 << 20
RETRY = 0.25
# The message at a position is another than the one that was read, if it was saved so much later.
LATER_US = 1000

log = logging.getLogger(__package__)


class Position(NamedTuple):
    """A place in a stream. Save both numbers. `Position()` is before the first event of any stream."""

    sequence: int = 0
    existed_us: int = 0
    """In Unix microseconds. A stream that was made later is another than the one that `sequence` counts in."""


@dataclass(frozen=True, slots=True)
class Event:
    kind: str
    """What follows the prefix in its subject. `docs/events.md` says what each means.

    With `missed`, the stream has dropped messages that this reader had yet to get, as by their age.
    The name is then the stream's, and the body is `{"messages": COUNT}`, or has null if the stream was lost,
    or has gone back to a backup. It is then read from its start."""
    name: str
    """The driver's name, with no escapes, or with `gone` the backend's ID."""
    body: bytes
    """A ping's bytes, or JSON."""
    time_ms: int | None
    """When a ping reached its backend."""
    position: Position
    """Save it with what the event has caused, and give it to `Dispatcher.events` after a restart."""
    is_outdated: bool = False
    """Set for a ping of a pack, if one of a run that connected later has been given. It is not the driver's latest."""


@dataclass(slots=True)
class Place:
    position: Position


def unix_us(time: datetime | None) -> int:
    return round(time.timestamp() * 10**6) if time else 0


async def follow(
    client: Client, prefix: str, stream: str, place: Place, packs: PackReader
) -> AsyncIterator[Event]:
    while True:
        try:
            async with contextlib.aclosing(consume(client, stream, place)) as all_:
                async for message in all_:
                    if isinstance(message, Event):
                        yield message
                        continue
                    saved_us = unix_us(message.metadata.timestamp)
                    position = place.position = Position(
                        message.metadata.sequence.stream,
                        max(place.position.existed_us, saved_us),
                    )
                    is_pack = message.subject.startswith(f"{prefix}.pings.")
                    for event in (
                        unpack(message.data, position, packs)
                        if is_pack
                        else read(message, prefix, position)
                    ):
                        yield event
        except (nats.errors.Error, TimeoutError) as error:
            if client.is_closed:
                raise
            log.warning("cannot read events; trying again: %r", error)
        await asyncio.sleep(RETRY)


def missed(stream: str, place: Place, messages: int | None) -> Event:
    log.warning("%s has lost unread events: %s", stream, messages or "it is new")
    body = json.dumps({"messages": messages}).encode()
    return Event("missed", stream, body, None, place.position)


def skip_to(stream: str, place: Place, sequence: int) -> Event | None:
    """Gives word of the messages before this one that have not been read."""
    if (count := sequence - place.position.sequence - 1) <= 0:
        return None
    place.position = place.position._replace(sequence=sequence - 1)
    return missed(stream, place, count)


async def consume(
    client: Client, stream: str, place: Place
) -> AsyncGenerator[Msg | Event, None]:
    """Its only events are `missed`. It ends once a message has been lost on its way, or the consumer is gone."""
    config = ConsumerConfig(
        deliver_policy=DeliverPolicy.BY_START_SEQUENCE,
        opt_start_seq=max(place.position.sequence, 1),
        ack_policy=AckPolicy.NONE,
        inactive_threshold=30,
        num_replicas=1,
        mem_storage=True,
    )
    streams = client.jetstream(timeout=2 * PULL_S)
    consumer = await streams.add_consumer(stream, config)
    info = await streams.stream_info(stream)
    created_us, (last, existed_us) = unix_us(info.created), place.position

    def start_over() -> Event:
        place.position = Position(0, created_us)
        return missed(stream, place, None)

    # While there is no leader, a replica that is behind may answer.
    is_led = not info.cluster or info.cluster.leader
    if created_us > existed_us or (is_led and info.state.last_seq < last):
        yield start_over()
        return
    # A stream that has dropped everything gives no message that would show the gap.
    if gap := skip_to(stream, place, info.state.first_seq):
        yield gap
        return
    subject = f"$JS.API.CONSUMER.MSG.NEXT.{stream}.{consumer.name}"
    size = {"batch": PULL_MESSAGES, "max_bytes": PULL_BYTES}
    pull = json.dumps(size | {"expires": PULL_S * 10**9}).encode()
    inbox, count = await client.subscribe(client.new_inbox()), 0
    try:
        while True:
            await client.publish(subject, pull, reply=inbox.subject)
            last_of_pull = count + PULL_MESSAGES
            while count < last_of_pull:
                message = await inbox.next_msg(2 * PULL_S)
                if not message.reply:
                    status = (message.headers or {}).get("Description")
                    # This follows the last pull, which was counted out.
                    if status == "Batch Completed":
                        continue
                    if status in ("Request Timeout", "Message Size Exceeds MaxBytes"):
                        break
                    return
                count += 1
                sequence = message.metadata.sequence
                if sequence.consumer != count or sequence.stream < last:
                    return
                # A consumer begins with the last message that was read.
                if sequence.stream == last:
                    saved_us = unix_us(message.metadata.timestamp)
                    if created_us < existed_us < saved_us - LATER_US:
                        yield start_over()
                        return
                    continue
                if gap := skip_to(stream, place, sequence.stream):
                    yield gap
                yield message
    finally:
        with contextlib.suppress(nats.errors.Error):
            await inbox.unsubscribe()


def read(message: Msg, prefix: str, position: Position) -> list[Event]:
    """Gives none for whatever else the stream holds."""
    kind, _, name = message.subject.removeprefix(f"{prefix}.").partition(".")
    if kind not in KINDS or not message.subject.startswith(f"{prefix}."):
        return []
    time_ms = (message.headers or {}).get("Homing-Time-Ms")
    time = int(time_ms) if time_ms else None
    return [Event(kind, unquote(name), message.data, time, position)]


def unpack(pack: bytes, position: Position, reader: PackReader) -> Iterator[Event]:
    try:
        pings = Pack.FromString(pack).pings
    except DecodeError as error:
        log.warning("cannot read a pack: %r", error)
        return
    for count, ping in enumerate(pings, 1):
        if (is_outdated := reader.take(ping)) is not None:
            # A reader that goes on from here must get the rest of the pack.
            place = position._replace(sequence=position.sequence - (count < len(pings)))
            yield Event(
                "ping", ping.driver, ping.body, ping.time_ms, place, is_outdated
            )
