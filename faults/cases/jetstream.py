"""Events that a JetStream stream is set to keep."""

import asyncio
import json
import time
from pathlib import Path
from typing import Any

import nats
from nats.aio.client import Client
from nats.aio.msg import Msg

from faults.cases.dispatch import start, start_nats
from faults.rig.case import case, expect, need, until
from faults.rig.fleet import PUBLIC, Fleet, drain
from faults.rig.process import HOMING, UPLOAD, Probe, Process, run

NO_LISTING = """no_auth_user: ann
authorization { users: [{user: ann, password: any, permissions: {publish: {deny: "$JS.API.STREAM.LIST"}}}] }"""


class Cluster:
    """The backend uses a server with JetStream off. The stream's own server comes and goes."""

    server: Process
    client: Client
    fleet: Fleet

    @staticmethod
    def options(n: int) -> list[str]:
        routes = ",".join(f"nats://127.0.0.1:{6222 + it}" for it in range(4) if it != n)
        own = f"-p {4222 + n} -n n{n} --cluster nats://127.0.0.1:{6222 + n}"
        store = f"-js -sd n{n}" if n else "-c plain.conf"
        return f"{own} --cluster_name test --routes {routes} {store}".split()

    async def start(self, subject: str, settings: str = "") -> None:
        Path("plain.conf").write_text(settings)
        servers = [start_nats(*self.options(n)) for n in range(4)]
        self.client = await nats.connect("nats://127.0.0.1:4222")
        stream = await self.api("CREATE", {"name": "E", "subjects": [subject]})
        while not stream.get("cluster", {}).get("leader"):
            stream = await self.api("INFO", {})
        self.number = int(stream["cluster"]["leader"][1:])
        self.server = servers[self.number]
        own = ['dispatch.nats="nats://127.0.0.1:4222"', 'backend.drain="2s"']
        self.fleet = Fleet().start(1, 1, PUBLIC, HOMING, own)
        # A backend finds a stream within 3 s.
        await asyncio.sleep(4)

    async def api(self, call: str, body: dict[str, Any]) -> dict[str, Any]:
        end = time.monotonic() + 60
        while time.monotonic() < end:
            subject, text = f"$JS.API.STREAM.{call}.E", json.dumps(body).encode()
            try:
                reply = await self.client.request(subject, text, 2)
                answer: dict[str, Any] = json.loads(reply.data)
                if "error" not in answer:
                    return answer
            except nats.errors.Error:
                pass
            await asyncio.sleep(0.2)
        raise RuntimeError(f"JetStream does not answer {call}")

    def bring_back(self) -> None:
        self.server = start_nats(*self.options(self.number))

    async def has_an_event(self) -> bool:
        """Gives the backend the time to send all that it owes."""
        await self.api("INFO", {})
        backend = self.fleet.backends[0]
        if backend.process.child.poll() is None:
            until(lambda: not backend.metric("homing_dispatch_queued_bytes "), 30)
        return bool((await self.api("INFO", {}))["state"]["messages"])


async def ping_in_an_outage(subject: str, is_away: bool, settings: str = "") -> bool:
    """Whether the stream gets an event of Ann's, who arrives and pings while it may be away."""
    cluster = Cluster()
    await cluster.start(subject, settings)
    live = await cluster.client.subscribe(subject)
    await cluster.client.flush()
    if is_away:
        cluster.server.kill()
    Probe("courier", PUBLIC, cluster.fleet.ca, cluster.fleet.token()).do("ping")
    await live.next_msg(30)
    if is_away:
        cluster.bring_back()
    return await cluster.has_an_event()


@case()
def stream_behind_a_plain_server(control: bool) -> None:
    """A ping comes while its stream is away. In the control the stream stays."""
    is_kept = asyncio.run(ping_in_an_outage("homing.ping.*", not control))
    expect(is_kept, "the stream misses a ping")


@case()
def unlisted_stream_misses_events(control: bool) -> None:
    """The same, where the backend's user may not list streams. In the control it may."""
    settings = "" if control else NO_LISTING
    is_kept = asyncio.run(ping_in_an_outage("homing.ping.*", True, settings))
    expect(is_kept, "the stream misses a ping")


@case()
def stream_misses_an_arrival(control: bool) -> None:
    """A driver arrives while the stream of arrivals is away. In the control it stays."""
    is_kept = asyncio.run(ping_in_an_outage("homing.arrived.*", not control))
    expect(is_kept, "the stream misses an arrival")


@case()
def stream_outlasts_a_drain(control: bool) -> None:
    """A photo comes while its stream is away, and the backend stops. In the control it runs on."""

    async def story() -> None:
        cluster = Cluster()
        await cluster.start("homing.photo.*")
        fleet = cluster.fleet
        cluster.server.kill()
        run(UPLOAD, PUBLIC, "localhost", fleet.ca, fleet.token(), "1", fleet.ca)
        if not control:
            drain(*fleet.backends)
            log = fleet.backends[0].process.log()
            need("JetStream has not acknowledged" in log, "the loss is not logged")
        cluster.bring_back()
        expect(await cluster.has_an_event(), "the stream misses a photo's event")

    asyncio.run(story())


@case(tries=3)
def new_leader_reorders_a_batch(control: bool) -> None:
    """A stream misses the first of two pings in a batch, and keeps the second. In the control it keeps both.

    No real election can be timed to fall between the two, so the case answers in JetStream's place.
    """

    async def story() -> None:
        fleet, client = await start()
        listed = asyncio.Semaphore(0)

        async def list_streams(request: Msg) -> None:
            stream = {"config": {"name": "E", "subjects": ["homing.ping.*"]}}
            await request.respond(
                json.dumps({"total": 1, "streams": [stream]}).encode()
            )
            listed.release()

        pings = await client.subscribe("homing.ping.*")
        await client.subscribe("$JS.API.STREAM.LIST", cb=list_streams)
        # A backend asks again only when it has taken in the last answer.
        for _ in range(2):
            await asyncio.wait_for(listed.acquire(), 60)
        app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
        await asyncio.to_thread(app.do, "ping 1", "ping 2", "ping 3")
        # The stream is silent until subscribers have seen all three, so the last two wait together.
        while len((await pings.next_msg(30)).data) < 3:
            pass
        kept: list[int] = []
        has_missed = control
        while len(kept) < 3:
            ping = await pings.next_msg(30)
            if "Nats-Expected-Stream" in (ping.headers or {}):
                continue
            if (number := len(ping.data)) == 2 and not has_missed:
                has_missed = True
                continue
            if number not in kept:
                kept.append(number)
            ack = {"stream": "E", "seq": kept.index(number) + 1}
            await client.publish(ping.reply, json.dumps(ack).encode())
        expect(kept == [1, 2, 3], f"the stream keeps pings out of order: {kept}")

    asyncio.run(story())
