"""What a backend does with events while JetStream does not say which streams there are."""

import asyncio
import json
import time
from pathlib import Path

import nats
from nats.aio.msg import Msg
from nats.aio.subscription import Subscription

from faults.cases.dispatch import join, start_nats
from faults.cases.jetstream import PINGS, QUEUED, api
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain, wait_ready
from rig.process import Probe

LIST = "$JS.API.STREAM.LIST"


def is_early(event: Msg) -> bool:
    return "Nats-Expected-Stream" in (event.headers or {})


def start_app(fleet: Fleet) -> Probe:
    return Probe("courier", PUBLIC, fleet.ca, fleet.token())


async def ping(app: Probe, pings: Subscription, *sizes: int) -> list[Msg]:
    """Gives what a subscriber sees, up to the last of these pings."""
    await asyncio.to_thread(app.do, *(f"ping {it}" for it in sizes))
    seen = [await pings.next_msg(60)]
    while len(seen[-1].data) < sizes[-1]:
        seen.append(await pings.next_msg(60))
    return seen


@case()
def new_backend_starves_another_account(control: bool) -> None:
    """NATS never lists the streams of an account that has a leaf node and no JetStream. In the control it has no leaf node."""

    async def story() -> None:
        Path("nats.conf").write_text(
            """jetstream { store_dir: js }
            accounts {
              H: { users: [{user: h, password: h}], exports: [{stream: "homing.ping.*"}] }
              J: { jetstream: enabled, users: [{user: j, password: j}], imports: [{stream: {account: H, subject: "homing.ping.*"}}] }
            }
            no_auth_user: h
            leafnodes { listen: "127.0.0.1:7422" }"""
        )
        Path("leaf.conf").write_text(
            'leafnodes { remotes: [{url: "nats://h:h@127.0.0.1:7422"}] }'
        )
        hub = start_nats("-c", "nats.conf")
        if not control:
            start_nats("--port", "4223", "-c", "leaf.conf")
            has_leaf = until(lambda: "Leafnode connection created" in hub.log(), 30)
            need(has_leaf, "the leaf node has not joined")
        other = await nats.connect("nats://j:j@127.0.0.1:4222")
        await api(other, "CREATE", {"name": "E", "subjects": [PINGS]}, "E")
        fleet, client = await join()
        pings = await client.subscribe(PINGS)
        await client.flush()
        await ping(start_app(fleet), pings, 1, 2, 3)
        fleet.backends[0].process.kill()
        end = time.monotonic() + 30
        while (held := (await api(other, "INFO", {}, "E"))["state"]["messages"]) < 3:
            expect(time.monotonic() < end, f"the stream has {held} of 3 pings")
            await asyncio.sleep(0.2)

    asyncio.run(story())


@case()
def young_backends_drain_repeats_pings(control: bool) -> None:
    """A new backend on a plain server has had no answer to its listing when it is drained. In the control it has.

    The case leaves the question unanswered, as a cluster with no JetStream does.
    """

    async def story() -> None:
        start_nats()
        client = await nats.connect("nats://127.0.0.1:4222")
        pings = await client.subscribe(PINGS)
        if not control:
            await client.subscribe(LIST)
        await client.flush()
        fleet, _ = await join(2)
        backend, spare = fleet.backends
        drain(spare)
        app = start_app(fleet)
        # A phone is told after every 32 pings which of them have left.
        for size in range(1, 100, 10):
            await ping(app, pings, *range(size, size + 10))
        wait_ready(spare.start())
        drain(backend)
        seen = [len(it.data) for it in await ping(app, pings, 101)]
        expect(1 not in seen, "a drain repeats an old ping")

    asyncio.run(story())


@case()
def away_photo_stream_holds_pings(control: bool) -> None:
    """A new backend is given only the name of the stream of photos. In the control it is given its subjects.

    The case answers in JetStream's place.
    """

    async def story() -> None:
        start_nats()
        client = await nats.connect("nats://127.0.0.1:4222")
        asked = asyncio.Semaphore(0)
        stream = {"config": {"name": "E", "subjects": ["homing.photo.*"]}}

        async def list_streams(request: Msg) -> None:
            subject = json.loads(request.data)["subject"]
            answer: object = {"total": 1, "missing": ["E"]}
            if subject == PINGS:
                answer = {"total": 0}
            elif control:
                answer = {"total": 1, "streams": [stream]}
            await request.respond(json.dumps(answer).encode())
            if subject == "homing.*.*":
                asked.release()

        pings = await client.subscribe(PINGS)
        await client.subscribe(LIST, cb=list_streams)
        await client.flush()
        fleet, _ = await join()
        for _ in range(2):
            await asyncio.wait_for(asked.acquire(), 60)
        app, size, end = start_app(fleet), 2, time.monotonic() + 30
        # On a busy machine, the backend may have to ask about pings more than once.
        while is_early((await ping(app, pings, size - 1, size))[-1]):
            expect(time.monotonic() < end, "pings wait for a stream of photos")
            size += 2

    asyncio.run(story())


@case()
def gone_stream_repeats_a_stale_ping(control: bool) -> None:
    """A lone server with a stream of pings is restarted with JetStream off. In the control it stays on."""

    async def story() -> None:
        options = ["-js", "-sd", "js"]
        server = start_nats(*options)
        client = await nats.connect("nats://127.0.0.1:4222")
        await api(client, "CREATE", {"name": "E", "subjects": [PINGS]}, "E")
        pings = await client.subscribe(PINGS)
        await client.flush()
        fleet, _ = await join()
        app = start_app(fleet)
        await ping(app, pings, 1)
        need(until(lambda: not fleet.backends[0].metric(QUEUED), 30), "no listing")
        server.kill()
        start_nats(*(options if control else []))
        client = await nats.connect("nats://127.0.0.1:4222")
        pings = await client.subscribe(PINGS)
        await client.flush()
        await ping(app, pings, 2)
        # A lost stream would be tested after 7 s.
        await asyncio.sleep(12)
        seen = [len(it.data) for it in await ping(app, pings, 3)]
        expect(seen == [3], f"an old ping is published again: {seen}")

    asyncio.run(story())


@case()
def other_streams_answer_reorders_pings(control: bool) -> None:
    """Before any listing, a stream misses a ping that another acknowledges. In the control no other does.

    No real election can be timed to end between two listings, so the case answers in JetStream's place.
    """

    async def story() -> None:
        start_nats()
        client = await nats.connect("nats://127.0.0.1:4222")
        asked, is_back = asyncio.Semaphore(0), False
        listing = {
            "total": 1,
            "streams": [{"config": {"name": "E", "subjects": [PINGS]}}],
        }

        async def list_streams(request: Msg) -> None:
            answer = listing if is_back else {"error": {"err_code": 10008}}
            await request.respond(json.dumps(answer).encode())
            asked.release()

        pings = await client.subscribe(PINGS)
        await client.subscribe(LIST, cb=list_streams)
        await client.flush()
        fleet, _ = await join()
        # A backend asks again only when it has taken in the last answer.
        for _ in range(2):
            await asyncio.wait_for(asked.acquire(), 60)
        await asyncio.to_thread(start_app(fleet).do, "ping 1", "ping 2")
        kept: list[int] = []
        while len(kept) < 2:
            event = await pings.next_msg(60)
            number = len(event.data)
            is_back |= number == 2 and (control or not is_early(event))
            ack: object = {"stream": "E" if is_back else "F", "seq": number}
            if is_early(event):
                ack = {
                    "stream": "E" if is_back else "F",
                    "error": {"code": 400, "err_code": 10060},
                }
            elif is_back and number not in kept:
                kept.append(number)
                expect(kept[0] == 1, f"the stream keeps pings out of order: {kept}")
            if is_back or not control:
                await client.publish(event.reply, json.dumps(ack).encode())

    asyncio.run(story())
