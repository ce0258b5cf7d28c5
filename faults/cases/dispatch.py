"""Requests and events between a backend and NATS."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import time
from pathlib import Path
from typing import Any

import nats
from nats.aio.client import Client

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.network import drop
from rig.process import HOMING, Probe, Process

# Backends reach the server at an address of their own, so that they alone can be cut off.
BACKENDS_WAY = "127.0.2.1"


def start_nats(*options: str) -> Process:
    server = Process("nats", "nats-server", *options)
    need(until(lambda: "Server is ready" in server.log(), 30), "NATS did not start")
    return server


def pause(process: Process) -> None:
    process.child.send_signal(signal.SIGSTOP)
    # Its other threads run on until the one that takes the signal gets a core.
    os.waitid(os.P_PID, process.child.pid, os.WSTOPPED)


async def start(*options: str, backends: int = 1) -> tuple[Fleet, Client]:
    """Gives a fleet and a dispatcher's connection. The options are the NATS server's."""
    start_nats(*options)
    return await join(backends)


async def join(backends: int = 1) -> tuple[Fleet, Client]:
    """The same, with a NATS server that runs already."""
    setting = f'dispatch.nats="nats://{BACKENDS_WAY}:4222"'
    fleet = Fleet().start(1, backends, PUBLIC, HOMING, [setting])
    backend = fleet.backends[0]
    is_joined = until(lambda: backend.metric("homing_dispatch_connected "), 30)
    need(is_joined, "the backend did not join NATS")
    return fleet, await nats.connect("nats://127.0.0.1:4222")


@case()
def wide_space_drops_nats(control: bool) -> None:
    """A request with a header names a driver with an unescaped U+3000. The control's name has no space."""

    async def story() -> None:
        fleet, dispatcher = await start()
        subject = (
            "homing.update.山田太郎" if control else "homing.update.山田\u3000太郎"
        )
        try:
            await dispatcher.request(
                subject, b"route", 10, headers={"Homing-Sequence": "1"}
            )
        except nats.errors.TimeoutError:
            need("lost NATS" in fleet.backends[0].process.log(), "there is no answer")
        expect(
            "lost NATS" not in fleet.backends[0].process.log(),
            "the backend drops its link to NATS",
        )

    asyncio.run(story())


@case()
def ping_over_nats_payload(control: bool) -> None:
    """NATS takes 64 KiB, and a ping of that size has headers too. In the control NATS has its default."""

    async def story() -> None:
        Path("nats.conf").write_text(f"max_payload: {'1MB' if control else '64KB'}")
        fleet, dispatcher = await start("-c", "nats.conf")
        pings = await dispatcher.subscribe("homing.ping.ann")
        await dispatcher.flush()
        Probe("courier", PUBLIC, fleet.ca, fleet.token()).do("ping 65536", "ping")
        first = await pings.next_msg(30)
        expect(len(first.data) == 65536, "a confirmed ping is never published")

    asyncio.run(story())


@case()
def denied_ping_is_lost(control: bool) -> None:
    """The backends' user may not publish Ann's pings, and is then given that right. In the control it always has it."""

    def deny(subject: str) -> None:
        user = (
            f'user: ann, password: any, permissions: {{publish: {{deny: "{subject}"}}}}'
        )
        settings = f"no_auth_user: ann\nauthorization {{ users: [{{{user}}}] }}"
        Path("nats.conf").write_text(settings)

    async def story() -> None:
        deny("other" if control else "homing.ping.ann")
        server = start_nats("-c", "nats.conf")
        fleet, dispatcher = await join()
        app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
        pings = await dispatcher.subscribe("homing.ping.ann")
        others = await dispatcher.subscribe("homing.ping.bob")
        await dispatcher.flush()
        app.do("ping 1")
        if not control:
            is_denied = until(lambda: "Publish Violation" in server.log(), 30)
            need(is_denied, "NATS refuses nothing")
            # A later batch shows that the backend has finished with the refused one.
            Probe("bare-courier", PUBLIC, fleet.ca, fleet.token("bob")).do("ping")
            await others.next_msg(30)
            deny("other")
            server.child.send_signal(signal.SIGHUP)
            need(until(lambda: "Reloaded server" in server.log(), 30), "no reload")
        app.do("ping 2")
        first = await pings.next_msg(30)
        expect(len(first.data) == 1, "a ping that NATS refused is never published")

    asyncio.run(story())


@case()
def tls_hides_announced_servers(control: bool) -> None:
    """A backend lists one server of a cluster that demands TLS, and that server dies. The control has no TLS."""
    fleet = Fleet()
    files = f"--tlscert {fleet.home}/server.pem --tlskey {fleet.home}/server.key"
    tls = [] if control else ["--tls", *files.split()]

    def start_server(n: int) -> Process:
        own = f"-a 127.0.0.1 -p {4222 + n} --cluster nats://127.0.0.1:{6222 + n}"
        cluster = "--cluster_name test --routes nats://127.0.0.1:6222"
        return start_nats(*f"{own} {cluster}".split(), *tls)

    def is_announced() -> bool:
        with socket.create_connection(("127.0.0.1", 4222), 30) as link:
            return b"127.0.0.1:4223" in link.makefile("rb").readline()

    first, _ = start_server(0), start_server(1)
    need(until(is_announced, 30), "the servers do not meet")
    settings = ['dispatch.nats="localhost:4222"']
    settings += [] if control else ['dispatch.ca="ca.pem"']
    [backend] = fleet.start(1, 1, PUBLIC, HOMING, settings).backends

    def is_connected() -> float:
        return backend.metric("homing_dispatch_connected ")

    need(until(is_connected, 30), "the backend did not join NATS")
    first.kill()
    # It may be on the other server again before this has seen the gap.
    until(lambda: not is_connected(), 5)
    expect(until(is_connected, 30), "the backend does not move to the other server")


async def kill_with_a_ping(backend_dies: bool, app_dies: bool) -> None:
    """A backend confirms a ping while it is cut from NATS."""
    fleet, dispatcher = await start()
    backend, app = fleet.backends[0], Probe("courier", PUBLIC, fleet.ca, fleet.token())
    pings = await dispatcher.subscribe("homing.ping.ann")
    await dispatcher.flush()
    app.do("ping")
    first = await pings.next_msg(30)
    # The backend's packets are refused, so that its kernel sends nothing once it is dead.
    mend = drop(f"ip daddr {BACKENDS_WAY} meta l4proto tcp", "reject with tcp reset")
    app.do("ping")
    if app_dies:
        app.kill()
    if backend_dies:
        backend.process.kill()
        backend.start()
    mend()
    ping = first
    with contextlib.suppress(nats.errors.TimeoutError):
        # The first may be published again, at another time.
        while (ping.headers or {})["Nats-Msg-Id"] == (first.headers or {})[
            "Nats-Msg-Id"
        ]:
            ping = await pings.next_msg(30)
        return
    expect(False, "a confirmed ping is never published")


@case()
def confirmed_ping_dies_with_a_node(control: bool) -> None:
    """A backend is killed with a ping that NATS has yet to take. In the control it lives."""
    asyncio.run(kill_with_a_ping(not control, False))


@case()
def confirmed_ping_dies_with_its_app(control: bool) -> None:
    """The same, but the app is killed too. In the control only the app is."""
    asyncio.run(kill_with_a_ping(not control, True))


def restart_with_clock(fleet: Fleet, lead: str) -> None:
    backend = fleet.backends[0]
    backend.process.kill()
    if backend.argv[0] != "env":
        library = "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1"
        backend.argv = ["env", "", library, "DONT_FAKE_MONOTONIC=1", *backend.argv]
    backend.argv = ["env", f"FAKETIME={lead}", *backend.argv[2:]]
    wait_ready(backend.start())


async def ask(dispatcher: Client, sequence: int | None) -> tuple[str, int | None]:
    """Pushes an update to Ann once, and gives the answer's result and sequence."""
    headers = {"Homing-Sequence": str(sequence)} if sequence else None
    reply = await dispatcher.request("homing.update.ann", b"route", 10, headers=headers)
    answer = json.loads(reply.data)
    return answer["result"], answer.get("sequence")


async def settle(dispatcher: Client, sequence: int | None = None) -> str:
    """Pushes an update to Ann until its result is known."""
    for _ in range(30):
        result, _ = await ask(dispatcher, sequence)
        if result != "unknown":
            break
        await asyncio.sleep(0.5)
    return result


def start_app(fleet: Fleet, updates: int) -> Probe:
    """Ann's app, with a session. It reads so many updates."""
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping")
    for _ in range(updates):
        app.tell("update")
    return app


@case()
def clock_lead_outlives_the_fleet(control: bool) -> None:
    """The only backend numbers an update with its clock ahead, and restarts with it right."""

    async def story() -> None:
        fleet, dispatcher = await start()

        async def push(lead: str) -> str:
            restart_with_clock(fleet, lead)
            app = start_app(fleet, 1)
            result = await settle(dispatcher)
            app.kill()
            return result

        need(await push("+0" if control else "+600") == "read", "the first is unread")
        result = await push("+0")
        expect(result != "superseded", "a new update is superseded")
        need(result == "read", f"the second is {result}")

    asyncio.run(story())


async def retry_a_lead(earlier: int) -> None:
    """The app reads some updates and dies before the next, all picked by a clock that is ahead.

    The only backend then restarts with its clock right, and the lost update is retried.
    """
    fleet, dispatcher = await start()
    restart_with_clock(fleet, "+600")
    app = start_app(fleet, earlier)
    for _ in range(earlier):
        need(await settle(dispatcher) == "read", "an earlier update is unread")
    for _ in range(30):
        if sequence := (await ask(dispatcher, None))[1]:
            break
        await asyncio.sleep(0.5)
    need(sequence, "no sequence is picked")
    app.kill()
    restart_with_clock(fleet, "+0")
    start_app(fleet, 2)
    need(await settle(dispatcher, sequence) == "read", "the retry is unread")
    result = await settle(dispatcher)
    expect(result != "superseded", "the update after a retry is superseded")
    need(result == "read", f"the last is {result}")


@case()
def retry_turns_off_renumbering(control: bool) -> None:
    """A sequence that was picked by a clock ahead is retried, and the next update has none. In the control more were read first."""
    asyncio.run(retry_a_lead(3 if control else 1))


@case()
def first_update_is_a_retry(control: bool) -> None:
    """The same, where the retry is the first update that the phone reads. In the control it is the second."""
    asyncio.run(retry_a_lead(1 if control else 0))


@case()
def arrival_dies_with_a_link(control: bool) -> None:
    """A driver arrives, and the link to NATS breaks while that event is on its way. In the control it holds."""

    async def story() -> None:
        fleet, dispatcher = await start()
        backend = fleet.backends[0]
        arrivals = await dispatcher.subscribe("homing.arrived.*")
        await dispatcher.flush()
        # Only the event is large enough to be dropped, so the backend sees the link work just before.
        large = f"ip daddr {BACKENDS_WAY} meta l4proto tcp meta length > 400"
        mend = (lambda: None) if control else drop(large)
        Probe("courier", PUBLIC, fleet.ca, fleet.token("~" * 64)).do("ping")
        if not control:
            is_lost = until(lambda: "lost NATS" in backend.process.log(), 30)
            need(is_lost, "the link did not break")
        mend()
        try:
            await arrivals.next_msg(30)
        except nats.errors.TimeoutError:
            dropped = backend.metric('homing_dispatch_dropped_total{kind="event"}')
            need(dropped, "the loss is not counted")
            expect(False, "an arrival is never published")

    asyncio.run(story())


@case()
def copy_outlives_its_backend(control: bool) -> None:
    """One phone holds an unread update when the backend restarts, and another then reads a later one. In the control the backend lives."""

    async def story() -> None:
        fleet, dispatcher = await start()

        async def push(sequence: int) -> str:
            headers = {"Homing-Sequence": str(sequence)}
            answer = await dispatcher.request(
                "homing.update.ann", b"", 10, headers=headers
            )
            return str(json.loads(answer.data)["result"])

        old = Probe("courier", PUBLIC, fleet.ca, fleet.token())
        old.do("ping")
        need(await push(1) == "unknown", "the old phone has answered")
        pause(old)
        if not control:
            fleet.backends[0].process.kill()
            wait_ready(fleet.backends[0].start())
        Path("queue").rename("old-queue")
        new = Probe("courier", PUBLIC, fleet.ca, fleet.token())
        new.do("ping")
        new.tell("update")
        need(await push(2) == "read", "the new phone has not read its update")
        # The answer is `unknown` until the fleet has settled, so the dispatcher retries.
        for _ in range(15):
            if (result := await push(1)) != "unknown":
                break
            await asyncio.sleep(1)
        old.child.send_signal(signal.SIGCONT)
        is_shown = old.does("update", 10)
        expect(
            not (result == "superseded" and is_shown), "a superseded update is shown"
        )

    asyncio.run(story())


@case()
def cut_nats_server_keeps_events(control: bool) -> None:
    """A ping goes to a NATS server that is cut from its cluster, which then heals. In the control there is no cut."""

    def cluster(port: int) -> list[str]:
        own = ["--cluster", f"nats://127.0.0.1:{port}"]
        return ["--cluster_name", "test", *own, "--routes", "nats://127.0.0.1:6222"]

    async def story() -> None:
        fleet, near = await start(*cluster(6222))
        other = start_nats("--port", "4223", *cluster(6223))
        far = await nats.connect("nats://127.0.0.1:4223")
        heard_near = await near.subscribe("homing.ping.ann")
        heard_far = await far.subscribe("homing.ping.ann")
        app = Probe("courier", PUBLIC, fleet.ca, fleet.token())

        async def ping() -> object:
            await asyncio.sleep(0.5)
            app.do("ping")
            return (await heard_near.next_msg(30)).headers

        heard: list[object] = []

        async def ping_until_one_crosses() -> None:
            for _ in range(60):
                sent = await ping()
                with contextlib.suppress(nats.errors.TimeoutError):
                    while sent not in heard:
                        heard.append((await heard_far.next_msg(1)).headers)
                    return
            need(False, "the servers are not joined")

        await ping_until_one_crosses()
        if control:
            during = await ping()
        else:
            ports = "{ 6222, 6223 }"
            mend = drop(f"tcp dport {ports}", "reject with tcp reset")
            await ping()
            is_cut = until(lambda: "Router connection closed" in other.log(), 30)
            need(is_cut, "the route is not cut")
            during = await ping()
            mend()
        await ping_until_one_crosses()
        expect(during in heard, "a ping reaches only one server's subscribers")

    asyncio.run(story())


@case()
def hung_backend_swallows_requests(control: bool) -> None:
    """Forty requests are sent while one of two backends is paused. In the control both run."""

    async def story() -> None:
        fleet, dispatcher = await start(backends=2)
        # A malformed request is answered by whichever backend takes it.
        headers = {"Homing-Sequence": "none"}
        answered = 'homing_dispatch_answers_total{result="invalid"}'
        end = time.monotonic() + 30
        while not all(it.metric(answered) for it in fleet.backends):
            need(time.monotonic() < end, "a backend takes no requests")
            with contextlib.suppress(nats.errors.NoRespondersError):
                await dispatcher.request("homing.update.ann", b"", 10, headers=headers)
        if not control:
            pause(fleet.backends[1].process)
        requests = [
            dispatcher.request("homing.update.ann", b"", 10, headers=headers)
            for _ in range(40)
        ]
        answers = await asyncio.gather(*requests, return_exceptions=True)
        lost = sum(isinstance(it, nats.errors.TimeoutError) for it in answers)
        expect(not lost, f"{lost} of 40 requests get no answer")

    asyncio.run(story())


@case()
def renumbering_supersedes_own_sequences(control: bool) -> None:
    """A dispatcher counts on from a time ahead, and one update, long after its last, has no sequence. In the control none lacks it."""

    async def story() -> None:
        fleet, dispatcher = await start()
        start_app(fleet, 3)
        first = int((time.time() + 600) * 1e6)
        need(await settle(dispatcher, first) == "read", "the first is unread")
        await asyncio.sleep(17)
        if not control:
            await settle(dispatcher)
        result = await settle(dispatcher, first + 1)
        expect(result != "superseded", "a dispatcher's next update is superseded")
        need(result == "read", f"the last is {result}")

    asyncio.run(story())


@case()
def stray_overtakes_first_sequences(control: bool) -> None:
    """A dispatcher begins to give sequences, from a time ahead, and the update after its first has none. In the control that follows its fifth."""

    async def story() -> None:
        fleet, dispatcher = await start()
        start_app(fleet, 15)
        first, count = int((time.time() + 600) * 1e6), 5 if control else 1
        for sequence in [*[None] * 8, *range(first, first + count)]:
            need(await settle(dispatcher, sequence) == "read", "an update is unread")
        await settle(dispatcher)
        result = await settle(dispatcher, first + count)
        expect(result != "superseded", "a dispatcher's next update is superseded")
        need(result == "read", f"the last is {result}")

    asyncio.run(story())


@case()
def unanswered_listing_keeps_events(control: bool) -> None:
    """JetStream is off for the backend's account, which has a leaf node, so NATS never lists its streams. In the control it has none."""

    async def story() -> None:
        Path("nats.conf").write_text(
            """jetstream { store_dir: js }
            accounts { H: { users: [{user: h, password: h}] }, J: { jetstream: enabled } }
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
        fleet, dispatcher = await join()
        pings = await dispatcher.subscribe("homing.ping.ann")
        await dispatcher.flush()
        Probe("courier", PUBLIC, fleet.ca, fleet.token()).do("ping")
        await pings.next_msg(30)
        backend = fleet.backends[0]
        is_rid = until(lambda: not backend.metric("homing_dispatch_queued_bytes "), 60)
        expect(is_rid, "events are kept for a stream that there is not")

    asyncio.run(story())


@case()
def lost_stream_delays_another_account(control: bool) -> None:
    """Two accounts each keep the pings in a stream, and the server of the backend's own is paused. In the control it runs."""

    async def story() -> None:
        accounts = """no_auth_user: h
            accounts {
              H: { jetstream: enabled, users: [{user: h, password: h}], exports: [{stream: "homing.ping.*"}] }
              A: { jetstream: enabled, users: [{user: a, password: a}], imports: [{stream: {account: H, subject: "homing.ping.*"}}] }
            }"""
        servers = []
        for it in range(3):
            Path(f"{it}.conf").write_text(
                f"""port: {4222 + it}, server_name: n{it}, server_tags: [n{it}]
                jetstream {{ store_dir: js{it} }}
                cluster {{ name: test, listen: "127.0.0.1:{6222 + it}", routes: ["nats://127.0.0.1:6222", "nats://127.0.0.1:6223"] }}
                {accounts}"""
            )
            servers.append(start_nats("-c", f"{it}.conf"))
        own = await nats.connect("nats://127.0.0.1:4222")
        other = await nats.connect("nats://a:a@127.0.0.1:4222")

        async def api(client: Client, call: str, body: object) -> Any:
            for _ in range(60):
                with contextlib.suppress(nats.errors.Error):
                    question = json.dumps(body).encode()
                    reply = await client.request(f"$JS.API.{call}", question, 2)
                    if "error" not in (answer := json.loads(reply.data)):
                        return answer
                await asyncio.sleep(0.5)
            need(False, f"JetStream does not answer {call}")

        async def holds(client: Client, count: int, seconds: float) -> bool:
            end = time.monotonic() + seconds
            while (await api(client, "STREAM.INFO.E", {}))["state"]["messages"] < count:
                if time.monotonic() > end:
                    return False
                await asyncio.sleep(0.1)
            return True

        for client, server in (own, "n2"), (other, "n0"):
            place = {"cluster": "test", "tags": [server]}
            stream = {"name": "E", "subjects": ["homing.ping.*"], "placement": place}
            await api(client, "STREAM.CREATE.E", stream)
        fleet, dispatcher = await join()
        pings = await dispatcher.subscribe("homing.ping.ann")
        await dispatcher.flush()
        app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
        app.do("ping")
        await pings.next_msg(30)
        # The arrival has no stream, so it is kept until the backend knows which there are.
        queued = "homing_dispatch_queued_bytes "
        need(until(lambda: not fleet.backends[0].metric(queued), 30), "no listing")
        if not control:
            pause(servers[2])
        app.do("ping")
        need(await holds(other, 2, 30), "the first ping of the outage is held")
        app.do("ping")
        is_prompt = await holds(other, 3, 30 if control else 3)
        servers[2].child.send_signal(signal.SIGCONT)
        need(await holds(other, 3, 60), "the other account's stream loses a ping")
        expect(is_prompt, "another account's stream waits")

    asyncio.run(story())
