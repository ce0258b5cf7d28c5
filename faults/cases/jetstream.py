"""Events that a JetStream stream is set to keep."""

import asyncio
import base64
import contextlib
import json
import signal
import time
from pathlib import Path
from typing import Any

import nats
from nats.aio.client import Client
from nats.aio.msg import Msg

from faults.cases.dispatch import join, start, start_nats
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain, wait_ready
from rig.process import HOMING, UPLOAD, Probe, Process, run

QUEUED = "homing_dispatch_queued_bytes "
PINGS = "homing.ping.*"


def deny(right: str, subject: str) -> str:
    """Settings under which backends lack a right. The user `admin` has them all."""
    user = f'user: ann, password: any, permissions: {{{right}: {{deny: "{subject}"}}}}'
    users = f"[{{{user}}}, {{user: admin, password: any}}]"
    return f"no_auth_user: ann\nauthorization {{ users: {users} }}"


NO_LISTING = deny("publish", "$JS.API.STREAM.LIST")
ALL_RIGHTS = deny("publish", "other")


def reload(server: Process, settings: str) -> None:
    before = server.log().count("Reloaded server")
    Path("own.conf").write_text(settings)
    server.child.send_signal(signal.SIGHUP)
    is_done = until(lambda: server.log().count("Reloaded server") > before, 30)
    need(is_done, "NATS does not reload")


async def api(
    client: Client, call: str, body: dict[str, Any], stream: str
) -> dict[str, Any]:
    end = time.monotonic() + 60
    while time.monotonic() < end:
        subject, text = f"$JS.API.STREAM.{call}.{stream}", json.dumps(body).encode()
        try:
            reply = await client.request(subject, text, 2)
            answer: dict[str, Any] = json.loads(reply.data)
            if "error" not in answer:
                return answer
        except nats.errors.Error:
            pass
        await asyncio.sleep(0.2)
    raise RuntimeError(f"JetStream does not answer {call}")


class Cluster:
    """The backend uses a server with JetStream off. The stream's own server comes and goes."""

    server: Process
    client: Client
    fleet: Fleet

    @staticmethod
    def options(n: int) -> list[str]:
        routes = ",".join(f"nats://127.0.0.1:{6222 + it}" for it in range(4) if it != n)
        own = f"-p {4222 + n} -n n{n} --cluster nats://127.0.0.1:{6222 + n}"
        store = f"-js -sd n{n} -c js.conf" if n else "-c plain.conf"
        return f"{own} --cluster_name test --routes {routes} {store}".split()

    async def start(self, subject: str, settings: str = "", js: str = "") -> None:
        """The settings are the plain server's, and `js` has those of the others."""
        Path("own.conf").write_text(settings)
        # A server reloads only if its file agrees with its options.
        Path("plain.conf").write_text(
            """server_name: n0, cluster { name: test, listen: "127.0.0.1:6222" }
            include own.conf"""
        )
        Path("js.conf").write_text(js)
        self.servers = [start_nats(*self.options(n)) for n in range(4)]
        self.client = await nats.connect("nats://127.0.0.1:4222")
        stream = await self.api("CREATE", {"name": "E", "subjects": [subject]})
        while not stream.get("cluster", {}).get("leader"):
            stream = await self.api("INFO", {})
        self.number = int(stream["cluster"]["leader"][1:])
        self.server = self.servers[self.number]
        own = ['dispatch.nats="nats://127.0.0.1:4222"', 'backend.drain="2s"']
        self.fleet = Fleet().start(1, 1, PUBLIC, HOMING, own)
        # A backend finds a stream within 3 s.
        await asyncio.sleep(4)

    async def api(self, call: str, body: dict[str, Any]) -> dict[str, Any]:
        return await api(self.client, call, body, "E")

    def start_app(self) -> Probe:
        return Probe("courier", PUBLIC, self.fleet.ca, self.fleet.token())

    def restart_backend(self) -> None:
        self.fleet.backends[0].process.kill()
        wait_ready(self.fleet.backends[0].start())

    async def wait_for_listing(self) -> None:
        """An arrival has no stream here, so it is kept until the backend knows which there are."""
        arrivals = await self.client.subscribe("homing.arrived.bob")
        await self.client.flush()
        fleet = self.fleet
        run(UPLOAD, PUBLIC, "localhost", fleet.ca, fleet.token("bob"), "1", fleet.ca)
        await arrivals.next_msg(30)
        need(until(lambda: not fleet.backends[0].metric(QUEUED), 30), "no listing")

    async def expect_pings(self, count: int) -> None:
        """The stream must come to hold pings of 1 to `count` bytes, in order."""
        end, kept = time.monotonic() + 60, []
        while (held := (await self.api("INFO", {}))["state"]["messages"]) < count:
            expect(time.monotonic() < end, f"the stream has {held} of {count} pings")
            await asyncio.sleep(0.2)
        for seq in range(1, count + 1):
            ping = await self.api("MSG.GET", {"seq": seq})
            kept.append(len(base64.b64decode(ping["message"]["data"])))
        expect(kept == [*range(1, count + 1)], f"the pings are out of order: {kept}")

    def bring_back(self) -> None:
        self.server = start_nats(*self.options(self.number))

    async def has_an_event(self) -> bool:
        """Gives the backend the time to send all that it owes."""
        await self.api("INFO", {})
        backend = self.fleet.backends[0]
        if backend.process.child.poll() is None:
            until(lambda: not backend.metric(QUEUED), 30)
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


async def ping_before_an_election(was_listed: bool, control: bool) -> None:
    """A stream misses a ping, and a new leader then lists no stream, once.

    A real one does so for a moment too short to aim at, so the case answers in JetStream's place.
    """
    start_nats()
    client = await nats.connect("nats://127.0.0.1:4222")
    stream = {"config": {"name": "E", "subjects": [PINGS]}}
    asked, is_kept = asyncio.Semaphore(0), asyncio.Event()
    is_missed, has_caught_up, is_back = False, control, False

    async def list_streams(request: Msg) -> None:
        nonlocal has_caught_up, is_back
        answer: object = {"total": 1, "streams": [stream]}
        if not is_missed:
            answer = answer if was_listed else {"error": {"err_code": 10008}}
        elif has_caught_up:
            is_back = True
        else:
            answer, has_caught_up = {"total": 0, "streams": []}, True
        await request.respond(json.dumps(answer).encode())
        asked.release()

    async def hear(ping: Msg) -> None:
        nonlocal is_missed
        is_missed = True
        if is_back and "Nats-Expected-Stream" not in (ping.headers or {}):
            is_kept.set()

    await client.subscribe(PINGS, cb=hear)
    await client.subscribe("$JS.API.STREAM.LIST", cb=list_streams)
    await client.flush()
    fleet, _ = await join()
    for _ in range(2):
        await asyncio.wait_for(asked.acquire(), 60)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    await asyncio.to_thread(app.do, "ping")
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(is_kept.wait(), 30)
    need(is_back, "the backend does not ask again")
    expect(is_kept.is_set(), "the stream misses a ping")


@case()
def new_leader_lists_no_stream(control: bool) -> None:
    """One listing leaves out a stream that is owed a ping. In the control none does."""
    asyncio.run(ping_before_an_election(True, control))


@case()
def new_leader_lists_no_stream_to_a_new_backend(control: bool) -> None:
    """The same, where that is the backend's first listing."""
    asyncio.run(ping_before_an_election(False, control))


async def ping_thrice(cluster: Cluster) -> None:
    """Returns when subscribers have seen them all."""
    live = await cluster.client.subscribe(PINGS)
    await cluster.client.flush()
    cluster.start_app().do("ping 1", "ping 2", "ping 3")
    while len((await live.next_msg(30)).data) < 3:
        pass


async def start_with_a_leaf(
    name: str, has_pings: bool, is_told: bool = True
) -> Cluster:
    """A leaf node has a stream of this name. `is_told` says that the plain server knows its own domain."""
    cluster = Cluster()
    hub = 'leafnodes { listen: "127.0.0.1:7422" }\n'
    hub += "jetstream { enabled: false, domain: hub }" if is_told else ""
    await cluster.start(PINGS, hub, "jetstream { domain: hub }")
    Path("leaf.conf").write_text(
        """port: 4300, server_name: leaf, jetstream { store_dir: leaf, domain: leaf }
        leafnodes { remotes: [{url: "nats://127.0.0.1:7422"}] }"""
    )
    start_nats("-c", "leaf.conf")
    leaf = await nats.connect("nats://127.0.0.1:4300")
    subjects = [PINGS, "joined"] if has_pings else ["joined"]
    await api(leaf, "CREATE", {"name": name, "subjects": subjects}, name)
    end = time.monotonic() + 60
    while True:
        try:
            await cluster.client.request("joined", b"", 2)
            break
        except nats.errors.Error:
            need(time.monotonic() < end, "the leaf node has not joined")
            await asyncio.sleep(0.2)
    await cluster.wait_for_listing()
    return cluster


async def ping_beside_a_leaf(name: str, is_new: bool, control: bool) -> None:
    """Pings come while their stream is away. Except in the control, a leaf node keeps them too."""
    cluster = await start_with_a_leaf(name, not control)
    cluster.server.kill()
    if is_new:
        cluster.restart_backend()
    await ping_thrice(cluster)
    cluster.bring_back()
    await cluster.expect_pings(3)


@case()
def other_stream_answers_for_a_lost_one(control: bool) -> None:
    """A stream beyond a leaf node acknowledges the pings of one that is away. In the control it keeps none."""
    asyncio.run(ping_beside_a_leaf("F", False, control))


@case()
def namesake_answers_a_new_backend(control: bool) -> None:
    """The same, where both streams have one name, and the backend starts during the outage."""
    asyncio.run(ping_beside_a_leaf("E", True, control))


@case()
def namesake_answers_through_a_plain_server(control: bool) -> None:
    """Both streams have one name, and the backend's server does not know its domain. In the control it does."""

    async def story() -> None:
        cluster = await start_with_a_leaf("E", True, control)
        cluster.server.kill()
        await ping_thrice(cluster)
        if not control:
            until(lambda: not cluster.fleet.backends[0].metric(QUEUED), 30)
        cluster.bring_back()
        expect(await cluster.has_an_event(), "the stream misses a ping")

    asyncio.run(story())


@case()
def new_backend_on_a_plain_server_loses_pings(control: bool) -> None:
    """A backend starts while every server with JetStream is away. In the control it ran before."""

    async def story() -> None:
        cluster = Cluster()
        await cluster.start(PINGS)
        await cluster.wait_for_listing()
        for server in cluster.servers[1:]:
            server.kill()
        if not control:
            cluster.restart_backend()
        await ping_thrice(cluster)
        for n in range(1, 4):
            start_nats(*cluster.options(n))
        await cluster.expect_pings(3)

    asyncio.run(story())


@case()
def new_backend_gives_jetstream_up(control: bool) -> None:
    """The same, where those servers stay away for over 30 s. In the control they return at once."""

    async def story() -> None:
        cluster = Cluster()
        await cluster.start(PINGS)
        for server in cluster.servers[1:]:
            server.kill()
        cluster.restart_backend()
        await ping_thrice(cluster)
        if not control:
            until(lambda: not cluster.fleet.backends[0].metric(QUEUED), 90)
        for n in range(1, 4):
            start_nats(*cluster.options(n))
        expect(await cluster.has_an_event(), "the stream misses a ping")

    asyncio.run(story())


@case()
def brief_refusal_unguards_a_stream(control: bool) -> None:
    """NATS refuses a listing while a stream is away and is owed pings. In the control it refuses nothing."""

    async def story() -> None:
        cluster = Cluster()
        await cluster.start(PINGS, ALL_RIGHTS)
        await cluster.wait_for_listing()
        cluster.server.kill()
        await ping_thrice(cluster)
        if not control:
            reload(cluster.servers[0], NO_LISTING)
            log = cluster.servers[0].log
            need(until(lambda: "Publish Violation" in log(), 30), "nothing is refused")
            reload(cluster.servers[0], ALL_RIGHTS)
        cluster.bring_back()
        # After a reload, a plain server of NATS 2.9 passes no question on to JetStream.
        cluster.client = await nats.connect(f"nats://127.0.0.1:{4222 + cluster.number}")
        await cluster.expect_pings(3)

    asyncio.run(story())


async def ping_before_a_listing(is_named: bool, is_missed: bool) -> None:
    """Until the second ping, JetStream gives only the stream's name, or says nothing at all."""
    start_nats()
    client = await nats.connect("nats://127.0.0.1:4222")
    listing: dict[str, Any] = {"total": 1, "missing": ["E"]} if is_named else {}
    asked = asyncio.Semaphore(0)

    async def list_streams(request: Msg) -> None:
        if listing:
            await request.respond(json.dumps(listing).encode())
        if json.loads(request.data)["subject"] == "homing.*.*":
            asked.release()

    pings = await client.subscribe(PINGS)
    await client.subscribe("$JS.API.STREAM.LIST", cb=list_streams)
    await client.flush()
    fleet, _ = await join()
    # A backend asks again only when it has taken in the last answer.
    for _ in range(2):
        await asyncio.wait_for(asked.acquire(), 60)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    await asyncio.to_thread(app.do, "ping 1", "ping 2")
    if is_missed:
        await pings.next_msg(30)
    kept: list[int] = []
    while len(kept) < 2:
        ping = await pings.next_msg(30)
        if (number := len(ping.data)) == 2:
            stream = {"config": {"name": "E", "subjects": [PINGS]}}
            listing = {"total": 1, "streams": [stream]}
        if "Nats-Expected-Stream" in (ping.headers or {}):
            continue
        if number not in kept:
            kept.append(number)
        ack = {"stream": "E", "seq": kept.index(number) + 1}
        await client.publish(ping.reply, json.dumps(ack).encode())
    expect(kept == [1, 2], f"the stream keeps pings out of order: {kept}")


@case()
def new_backend_puts_pings_out_of_order(control: bool) -> None:
    """A stream misses a new backend's first ping, and is back before JetStream lists its subjects. In the control it misses none.

    No real election can be timed to end between two listings, so the case answers in JetStream's place.
    """

    asyncio.run(ping_before_a_listing(True, not control))


@case()
def unheard_stream_gets_pings_out_of_order(control: bool) -> None:
    """The same, where the backend's server is a plain one and JetStream has said nothing yet. In the control it has."""
    asyncio.run(ping_before_a_listing(control, True))


@case()
def stream_on_a_later_page(control: bool) -> None:
    """A full stream follows 256 others in the listing, and its refusals must be counted. In the control it follows one."""

    async def story() -> None:
        start_nats("-js", "-sd", "js")
        client = await nats.connect("nats://127.0.0.1:4222")
        for name in [*(f"a{it}" for it in range(1 if control else 256)), "ann"]:
            stream = {"name": name, "subjects": [f"homing.ping.{name}"]}
            limits = {"storage": "memory", "max_msgs": 1, "discard": "new"}
            await api(client, "CREATE", {**stream, **limits}, name)
        pings = await client.subscribe(PINGS)
        await client.flush()
        fleet, _ = await join()
        metric = fleet.backends[0].metric
        app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
        app.do("ping")
        await pings.next_msg(30)
        need(until(lambda: not metric(QUEUED), 30), "no listing")
        app.do("ping")
        unkept = 'homing_dispatch_dropped_total{kind="stream"}'
        expect(until(lambda: metric(unkept), 30), "the backend overlooks a stream")

    asyncio.run(story())


@case()
def mended_right_leaves_a_backend_deaf(control: bool) -> None:
    """The backends' user loses the right to subscribe, and gets it back. In the control it keeps it."""

    async def story() -> None:
        Path("own.conf").write_text(ALL_RIGHTS)
        server = start_nats("-c", "own.conf")
        fleet, _ = await join()
        client = await nats.connect("nats://admin:any@127.0.0.1:4222")
        pings = await client.subscribe(PINGS)
        if not control:
            reload(server, deny("subscribe", "homing.>"))
            log = fleet.backends[0].process.log
            need(until(lambda: "for Subscription" in log(), 30), "nothing is refused")
            # A first try to subscribe again is refused too.
            until(lambda: "Subscription Violation" in server.log(), 5)
        Probe("courier", PUBLIC, fleet.ca, fleet.token()).do("ping 1")
        reload(server, ALL_RIGHTS)
        end = time.monotonic() + 30
        while True:
            try:
                await client.request("homing.online", b"", 2)
                break
            except nats.errors.Error:
                expect(time.monotonic() < end, "the backend hears no request")
                await asyncio.sleep(0.2)
        Probe("bare-courier", PUBLIC, fleet.ca, fleet.token("bob")).do("ping 2")
        while len((await pings.next_msg(30)).data) < 2:
            pass

    asyncio.run(story())
