"""Events on their way from a phone or a backend to NATS."""

import asyncio
import contextlib
import json
import threading
import time
from collections.abc import Coroutine
from queue import Empty, Queue
from typing import TypeVar

import nats
from nats.aio.msg import Msg

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain, wait_ready
from rig.nats import Nats
from rig.network import drop
from rig.postgres import Ledger
from rig.process import HOMING, Probe

# Backends reach the server at an address of their own, so that they alone can be cut off.
BACKENDS_WAY = "127.0.2.1"
QUEUED = "homing_dispatch_queued_bytes "
PINGS = "homing.ping.*"
T = TypeVar("T")


def start_fleet(
    *more: str, backends: int = 1, ledger: Ledger | None = None, **streams: str
) -> Fleet:
    """A fleet whose first backend has joined NATS. `streams` are those that its settings name."""
    settings = [f'dispatch.nats="nats://{BACKENDS_WAY}:4222"', *more]
    settings += [f"dispatch.streams.{kind}={name}" for kind, name in streams.items()]
    fleet = Fleet(ledger=ledger).start(1, backends, PUBLIC, HOMING, settings)
    backend = fleet.backends[0]
    is_joined = until(lambda: backend.metric("homing_dispatch_connected "), 30)
    need(is_joined, "the backend did not join NATS")
    return fleet


def start_app(fleet: Fleet) -> Probe:
    return Probe("courier", PUBLIC, fleet.ca, fleet.token())


def deny(right: str, *subjects: str) -> str:
    """Settings under which backends lack a right. The user `admin` has them all."""
    denied = json.dumps(subjects)
    user = f"user: ann, password: any, permissions: {{{right}: {{deny: {denied}}}}}"
    users = f"[{{{user}}}, {{user: admin, password: any}}]"
    return f"no_auth_user: ann\nauthorization {{ users: {users} }}"


ALL_RIGHTS = deny("publish", "other")


class Subscription:
    """It has a thread of its own, since NATS drops a client that leaves its pings unanswered."""

    # What it replies to each message, if anything.
    answer: object = None

    def __init__(self, server: Nats, subject: str, login: str = "") -> None:
        self.loop, self.messages = asyncio.new_event_loop(), Queue[Msg]()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.client = self.call(nats.connect(server.url.replace("//", f"//{login}")))
        self.call(self.client.subscribe(subject, cb=self.hear))
        self.call(self.client.flush())

    async def hear(self, message: Msg) -> None:
        if self.answer is not None:
            await message.respond(json.dumps(self.answer).encode())
        self.messages.put(message)

    def call(self, work: Coroutine[None, None, T]) -> T:
        return asyncio.run_coroutine_threadsafe(work, self.loop).result()

    def next_msg(self, seconds: float) -> Msg:
        """Raises `Empty` if none comes."""
        return self.messages.get(timeout=seconds)

    def is_answered(self, subject: str) -> bool:
        with contextlib.suppress(nats.errors.Error):
            return bool(self.call(self.client.request(subject, b"", 2)))
        time.sleep(0.2)
        return False


def is_early(event: Msg) -> bool:
    return "Nats-Expected-Stream" in (event.headers or {})


def hear_up_to(pings: Subscription, size: int) -> list[Msg]:
    """A probe's pings differ in their size. This gives what a subscriber sees, up to one of them."""
    seen = [pings.next_msg(60)]
    while len(seen[-1].data) < size:
        seen.append(pings.next_msg(60))
    return seen


def post(app: Probe, pings: Subscription, *sizes: int) -> list[Msg]:
    """Sends pings with no wait for their outcomes, until a subscriber has seen the last."""
    app.do(*(f"post {it}" for it in sizes))
    return hear_up_to(pings, sizes[-1])


def leaf_node(login: str = "", more: str = "") -> Nats:
    remote = f'{{url: "nats://{login}127.0.0.1:7422"}}'
    return Nats(9, f"leafnodes {{ remotes: [{remote}] }}\n{more}", False).start()


@case()
def ping_over_nats_payload(control: bool) -> None:
    """NATS takes 64 KiB, and a ping of that size has headers too. In the control NATS has its default."""
    server = Nats(0, f"max_payload: {'1MB' if control else '64KB'}").start()
    pings, app = Subscription(server, PINGS), start_app(start_fleet())
    answer = app.ask("ping 65536", 30)
    expect(answer.startswith(("ok", "error")), "the app is never told")
    app.do("ping")
    is_published = len((pings.next_msg(30)).data) == 65536
    is_confirmed = answer.startswith("ok")
    expect(is_published or not is_confirmed, "a confirmed ping is never published")
    expect(is_confirmed or not control, "a ping that fits is refused")


@case()
def denied_ping_is_lost(control: bool) -> None:
    """The backends' user may not publish Ann's pings, and is then given that right. In the control it always has it."""
    rights = ALL_RIGHTS if control else deny("publish", "homing.ping.ann")
    server = Nats(0, rights).start()
    pings = Subscription(server, "homing.ping.ann")
    others, fleet = Subscription(server, "homing.ping.bob"), start_fleet()
    app = start_app(fleet)
    app.do("post 1")
    if not control:
        is_denied = until(lambda: "Publish Violation" in server.process.log(), 30)
        need(is_denied, "NATS refuses nothing")
        # A later batch shows that the backend has finished with the refused one.
        Probe("bare-courier", PUBLIC, fleet.ca, fleet.token("bob")).do("ping")
        others.next_msg(30)
        server.reload(ALL_RIGHTS)
    app.do("ping 2")
    first = pings.next_msg(30)
    expect(len(first.data) == 1, "a ping that NATS refused is never published")


@case()
def mended_right_leaves_a_backend_deaf(control: bool) -> None:
    """The backends' user loses the right to subscribe, and gets it back. In the control it keeps it."""
    server = Nats(0, ALL_RIGHTS).start()
    fleet = start_fleet()
    pings = Subscription(server, PINGS, "admin:any@")
    if not control:
        server.reload(deny("subscribe", "homing.>"))
        log = fleet.backends[0].process.log
        need(until(lambda: "for Subscription" in log(), 30), "nothing is refused")
        # A first try to subscribe again is refused too.
        until(lambda: "Subscription Violation" in server.process.log(), 5)
    start_app(fleet).do("post 1")
    server.reload(ALL_RIGHTS)
    is_heard = until(lambda: pings.is_answered("homing.online"), 30)
    expect(is_heard, "the backend hears no request")
    Probe("bare-courier", PUBLIC, fleet.ca, fleet.token("bob")).do("ping 2")
    hear_up_to(pings, 2)


def kill_with_a_ping(backend_dies: bool, app_dies: bool) -> None:
    """A backend takes a ping while it is cut from NATS."""
    server = Nats().start()
    pings, fleet = Subscription(server, PINGS), start_fleet()
    backend, app = fleet.backends[0], start_app(fleet)
    app.do("ping 1")
    need(until(lambda: not backend.metric(QUEUED), 30), "events wait before the cut")
    # The backend's packets are refused, so that its kernel sends nothing once it is dead.
    mend = drop(f"ip daddr {BACKENDS_WAY} meta l4proto tcp", "reject with tcp reset")
    app.tell("ping 2")
    need(until(lambda: backend.metric(QUEUED), 30), "the backend has no ping")
    is_confirmed = (app.line(3) or "").startswith("ok")
    if app_dies:
        app.kill()
    if backend_dies:
        backend.kill()
        backend.start()
    mend()
    if is_confirmed or not (app_dies and backend_dies):
        try:
            hear_up_to(pings, 2)
        except Empty:
            expect(False, "a confirmed ping is never published")


@case()
def confirmed_ping_dies_with_a_node(control: bool) -> None:
    """A backend is killed with a ping that NATS has yet to take. In the control it lives."""
    kill_with_a_ping(not control, False)


@case()
def confirmed_ping_dies_with_its_app(control: bool) -> None:
    """The same, but the app is killed too, so it must not have been told. In the control only the app is killed."""
    kill_with_a_ping(not control, True)


@case()
def arrival_dies_with_a_link(control: bool) -> None:
    """A driver arrives, and the link to NATS breaks while that event is on its way. In the control it holds."""
    server = Nats().start()
    arrivals, fleet = Subscription(server, "homing.arrived.*"), start_fleet()
    backend = fleet.backends[0]
    # Only the event is large enough to be dropped, so the backend sees the link work just before.
    large = f"ip daddr {BACKENDS_WAY} meta l4proto tcp meta length > 400"
    mend = (lambda: None) if control else drop(large)
    Probe("courier", PUBLIC, fleet.ca, fleet.token("~" * 64)).do("post 1")
    if not control:
        is_lost = until(lambda: "lost NATS" in backend.process.log(), 30)
        need(is_lost, "the link did not break")
    mend()
    # A backend that regains its place announces its drivers again, which must not count.
    with contextlib.suppress(Empty):
        while json.loads((arrivals.next_msg(30)).data)["number"] != 1:
            pass
        return
    expect(False, "an arrival is never published")


@case()
def young_backends_drain_repeats_pings(control: bool) -> None:
    """A new backend is drained, on a server where JetStream's subjects go unanswered. In the control nobody listens there."""
    server = Nats().start()
    pings = Subscription(server, PINGS)
    if not control:
        Subscription(server, "$JS.API.>")
    fleet = start_fleet(backends=2)
    backend, spare = fleet.backends
    drain(spare)
    app = start_app(fleet)
    for size in range(1, 100, 10):
        post(app, pings, *range(size, size + 10))
    wait_ready(spare.start())
    drain(backend)
    seen = [len(it.data) for it in post(app, pings, 101)]
    expect(1 not in seen, "a drain repeats an old ping")


def start_hub(has_leaf: bool) -> Nats:
    """The backends' account has no JetStream, and exports its pings to one that has."""
    accounts = """accounts {
          H: { users: [{user: h, password: h}], exports: [{stream: "homing.ping.*"}] }
          J: { jetstream: enabled, users: [{user: j, password: j}], imports: [{stream: {account: H, subject: "homing.ping.*"}}] }
        }
        no_auth_user: h
        leafnodes { listen: "127.0.0.1:7422" }"""
    hub = Nats(0, accounts, events=False).start()
    if has_leaf:
        leaf_node("h:h@")
        has_leaf = until(lambda: "Leafnode connection created" in hub.process.log(), 30)
        need(has_leaf, "the leaf node has not joined")
    return hub


def api_as(server: Nats, login: str, call: str, **body: object) -> dict[str, int]:
    """Makes a JetStream call about a stream in another account, and gives the stream's state."""
    url, server.url = server.url, server.url.replace("//", f"//{login}")
    try:
        return dict(server.api(call, **body)["state"])
    finally:
        server.url = url


@case()
def unanswered_listing_keeps_events(control: bool) -> None:
    """JetStream is off for the backend's account, which has a leaf node, so NATS never answers for it. Pings are only sent. In the control it has no leaf."""
    pings, fleet = Subscription(start_hub(not control), PINGS), start_fleet(ping="none")
    app = start_app(fleet)
    post(app, pings, 1)
    expect(app.does("ping 2", 60), "pings are kept for a stream that there is not")


@case()
def new_backend_starves_another_account(control: bool) -> None:
    """The same, where a stream in another account keeps the pings."""
    hub = start_hub(not control)
    api_as(hub, "j:j@", "STREAM.CREATE.E", name="E", subjects=[PINGS])
    pings, fleet = Subscription(hub, PINGS), start_fleet(ping="none")
    post(start_app(fleet), pings, 1, 2, 3)
    fleet.backends[0].kill()
    has_all = until(lambda: api_as(hub, "j:j@", "STREAM.INFO.E")["messages"] == 3, 30)
    expect(has_all, "the stream lacks a ping")


@case()
def gone_stream_repeats_a_stale_ping(control: bool) -> None:
    """A lone server with a stream of pings, which are only sent, is restarted with JetStream off. In the control it stays on."""
    server = Nats(jetstream=True).start()
    server.add_stream("E", PINGS)
    pings, app = Subscription(server, PINGS), start_app(start_fleet(ping="none"))
    post(app, pings, 1)
    app.do("ping 1")
    server.kill()
    server.jetstream = control
    server.configure("")
    pings = Subscription(server.start(), PINGS)
    post(app, pings, 2)
    time.sleep(12)
    seen = [len(it.data) for it in post(app, pings, 3)]
    expect(seen == [3], f"an old ping is published again: {seen}")
