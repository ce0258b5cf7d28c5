"""Requests between a backend and NATS."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import time
from pathlib import Path

import nats
from nats.aio.client import Client

from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.nats import PROGRAM, Nats
from rig.process import HOMING, Probe, Process

# Backends reach the server at an address of their own, so that they alone can be cut off.
BACKENDS_WAY = "127.0.2.1"


def pause(process: Process) -> None:
    process.child.send_signal(signal.SIGSTOP)
    # Its other threads run on until the one that takes the signal gets a core.
    os.waitid(os.P_PID, process.child.pid, os.WSTOPPED)


async def start(backends: int = 1) -> tuple[Fleet, Client]:
    """Gives a fleet and a dispatcher's connection."""
    Nats().start()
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
def tls_hides_announced_servers(control: bool) -> None:
    """A backend lists one server of a cluster that demands TLS, and that server dies. The control has no TLS."""
    fleet = Fleet()
    files = f"--tlscert {fleet.home}/server.pem --tlskey {fleet.home}/server.key"
    tls = [] if control else ["--tls", *files.split()]

    def start_server(n: int) -> Process:
        own = f"-a 127.0.0.1 -p {4222 + n} --cluster nats://127.0.0.1:{6222 + n}"
        cluster = "--cluster_name test --routes nats://127.0.0.1:6222"
        server = Process("nats", PROGRAM, *f"{own} {cluster}".split(), *tls)
        need(until(lambda: "Server is ready" in server.log(), 30), "no NATS")
        return server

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
        new.tell("update")
        expect(await push(1) == "superseded", "the new phone takes an older update")
        old.child.send_signal(signal.SIGCONT)
        # Each phone has its own order, so the old one may show it. The one that answered never does.
        need(new.line(10), "the new phone does not answer")
        expect(not new.line(10), "a superseded update is shown")

    asyncio.run(story())


@case()
def hung_backend_swallows_requests(control: bool) -> None:
    """One of two backends is paused under a trickle of requests, and forty are sent 15 s later. In the control both run."""

    async def story() -> None:
        Nats().start()
        fleet, dispatcher = await join(backends=2)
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
        paused, trickle = time.monotonic(), {}
        while (elapsed := time.monotonic() - paused) < 15:
            request = dispatcher.request("homing.update.ann", b"", 5, headers=headers)
            trickle[elapsed] = asyncio.create_task(request)
            await asyncio.sleep(0.1)
        requests = [
            dispatcher.request("homing.update.ann", b"", 10, headers=headers)
            for _ in range(40)
        ]
        answers = await asyncio.gather(*requests, return_exceptions=True)
        lost = sum(isinstance(it, nats.errors.TimeoutError) for it in answers)
        await asyncio.wait(trickle.values())
        swallowed = [sent for sent, it in trickle.items() if it.exception()]
        say(f"requests were swallowed for {max(swallowed, default=0):.1f} s")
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
