"""Answers by door and by topic stay true while backends of several workers come and go."""

import asyncio
import itertools
import json
import signal
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from faults.cases.rules.updates.doors import DOOR, Library, Position
from faults.kit.dispatch import App, start, wait_online
from rig.case import case, expect, need, say, until
from rig.fleet import Fleet, drain, wait_ready
from rig.nats import EVENTS, Nats
from rig.process import sh

DRIVERS = [f"d{n}" for n in range(9)]


def members(fleet: Fleet) -> dict[str, App]:
    def token(driver: str = "") -> str:
        return fleet.homing("token", driver, "--topic=depot").stdout.strip()

    fleet.token = token  # type: ignore[method-assign]
    apps = {it: App(fleet, it) for it in DRIVERS}
    for app in apps.values():
        app.do("listen")
    return apps


@case()
def doors_and_topics_answer_falsely_in_churn(control: bool) -> None:
    """One backend is drained, one paused and one killed, and the dispatcher stalls. In the control none is."""
    fleet, plain = start(3, DOOR, "backend.threads=2", 'backend.drain="2s"')
    apps = members(fleet)
    for driver in DRIVERS:
        wait_online(plain, driver)
    library, is_over = Library(fleet, plain).own, False
    # By driver and text: whether it was shown, if the answer says so.
    told: dict[tuple[str, str], bool] = {}
    results = Counter[str]()

    async def push(driver: str, text: str) -> None:
        outcome = await library.push(driver, text.encode())
        results[outcome.result] += 1
        if outcome.result == "read" or not outcome.is_in_doubt:
            told[driver, text] = outcome.result == "read"

    async def offer() -> None:
        for turn in itertools.takewhile(lambda _: not is_over, itertools.count()):
            await asyncio.gather(*(push(it, f"{turn}") for it in DRIVERS))
            reached = await library.push_topic("depot", f"t{turn}".encode())
            for driver in DRIVERS:
                result = reached.drivers.get(
                    driver, "away" if reached.is_whole else "unknown"
                )
                results[f"topic {result}"] += 1
                if result != "unknown":
                    told[driver, f"t{turn}"] = result == "read"

    with ThreadPoolExecutor(1) as pool:
        offering = pool.submit(plain.call, offer())
        time.sleep(1)
        if not control:
            first, second, third = fleet.backends
            drain(first)
            wait_ready(first.start())
            second.signal(signal.SIGSTOP)
            time.sleep(1.5)
            second.signal(signal.SIGCONT)
            plain.loop.call_soon_threadsafe(time.sleep, 3.5)
            time.sleep(4)
            third.kill()
        before = results["topic read"]
        goes_on = until(lambda: results["topic read"] > before + 300, 60)
        is_over = True
        offering.result()
    say(results)
    expect(goes_on, "updates do not go on")
    until(lambda: all(text in apps[d].seen for (d, text), it in told.items() if it), 10)
    for driver, app in apps.items():
        expect(len({*app.seen}) == len(app.seen), f"{driver} is shown one twice")
    wrong = [key for key, it in told.items() if (key[1] in apps[key[0]].seen) != it]
    expect(not wrong, f"the answers for {wrong[:9]} are false")


@case()
def reader_misses_the_events_of_a_new_stream(control: bool) -> None:
    """The stream is lost and made anew while the library reads it. In the control it stays."""
    server = Nats().start()
    fleet, plain = start(1, DOOR, server=server)
    app, heard, losses = App(fleet), list[int](), list[object]()
    events = plain.call(Library(fleet, plain).own.events(after=Position()))

    async def follow() -> None:
        async for event in events:
            heard.extend([len(event.body)] * (event.kind == "ping"))
            losses.extend([json.loads(event.body)] if event.kind == "missed" else [])

    following = asyncio.run_coroutine_threadsafe(follow(), plain.loop)
    app.do(*(f"saved {it}" for it in range(1, 11)))
    need(until(lambda: len(heard) == 10, 30), "the pings are not read")
    if not control:
        server.api(f"STREAM.DELETE.{EVENTS}")
        server.add_events()
    app.do(*(f"saved {it}" for it in range(11, 31)))
    until(lambda: heard[-1] == 30 or following.done(), 30)
    expect(heard == [*range(1, 31)], f"saved pings are passed over: it gives {heard}")
    expect(losses == [{"messages": None}] * (not control), f"it tells of {losses}")


@case()
def saved_position_skips_the_events_of_a_new_stream(control: bool) -> None:
    """The stream is lost and made anew while its reader is down. In the control it stays."""
    server = Nats().start()
    fleet, plain = start(1, DOOR, server=server)
    app, library = App(fleet), Library(fleet, plain).own
    heard, saved = list[int](), Position()

    async def read_up_to(last: int) -> None:
        nonlocal saved
        async with asyncio.timeout(30):
            async for event in await library.events(after=saved):
                heard.extend([len(event.body)] * (event.kind == "ping"))
                saved = event.position
                if last in heard:
                    return

    app.do(*(f"saved {it}" for it in range(1, 11)))
    plain.call(read_up_to(10))
    if not control:
        server.api(f"STREAM.DELETE.{EVENTS}")
        server.add_events()
    app.do(*(f"saved {it}" for it in range(11, 31)))
    plain.call(read_up_to(30))
    expect(heard == [*range(1, 31)], f"saved pings are passed over: it gives {heard}")


class Stream:
    """One server's stream, and the library's readers of it."""

    def __init__(self) -> None:
        self.server = Nats().start()
        fleet, self.plain = start(1, DOOR, server=self.server)
        self.library = Library(fleet, self.plain).own

    def save(self, texts: str) -> None:
        for text in texts:
            request = self.plain.client.request("homing.ping.ann", text.encode(), 30)
            self.plain.call(request)

    def read(self, after: Position, *wanted: str | int | None) -> Position:
        """What is no ping's text is a count of missed messages."""

        async def follow() -> Position:
            events = await self.library.events(after=after)
            for it in wanted:
                event = await asyncio.wait_for(anext(events), 30)
                text = event.body.decode()
                given = json.loads(text)["messages"] if event.kind == "missed" else text
                expect(given == it, f"it gives {given} for {it}, of {wanted}")
            return event.position

        return self.plain.call(follow())

    def restart(self, meanwhile: Callable[[], object]) -> None:
        client = self.plain.client
        before = client.stats["reconnects"]
        self.server.stop()
        meanwhile()
        self.server.start().api(f"STREAM.INFO.{EVENTS}")
        is_back = until(
            lambda: client.stats["reconnects"] > before and client.is_connected, 60
        )
        need(is_back, "the dispatcher does not come back")


@case()
def reader_passes_over_dropped_events(control: bool) -> None:
    """While the reader is down, its stream drops its oldest, a middle one, and then all. In the control it drops none."""
    stream = Stream()
    stream.save("abcdef")
    saved, api = stream.read(Position(), "a"), stream.server.api
    if control:
        stream.read(saved, *"bcdef")
        return
    config = api(f"STREAM.INFO.{EVENTS}")["config"]
    api(f"STREAM.UPDATE.{EVENTS}", **config | {"max_msgs": 3})
    api(f"STREAM.MSG.DELETE.{EVENTS}", seq=5)
    stream.read(saved, 2, "d", 1, "f")
    stream.read(Position(), "d", 1, "f")
    for it in (2, "d", 1, "f"):
        saved = stream.read(saved, it)
    stream.save("g")
    api(f"STREAM.PURGE.{EVENTS}")
    stream.read(saved, 1)


@case()
def reader_passes_over_a_restored_streams_events(control: bool) -> None:
    """While the reader is down, its stream goes back to a backup, and then grows past its position. In the control it stays."""
    stream = Stream()
    store = stream.server.config.with_suffix("")
    stream.save("a")
    stream.restart(lambda: sh(f"cp -a {store} backup"))
    stream.save("bc")
    saved = stream.read(Position(), *"abc")
    if control:
        stream.save("xyz")
        stream.read(saved, *"xyz")
        return
    stream.restart(lambda: sh(f"rm -r {store}; mv backup {store}"))
    stream.save("x")
    stream.read(saved, None, *"ax")
    stream.save("yz")
    stream.read(saved, None, *"axyz")


@case()
def new_reader_passes_over_a_restored_streams_events(control: bool) -> None:
    """It reads from now on, and the stream goes back to a backup before its first event. In the control it stays."""
    stream = Stream()
    store = stream.server.config.with_suffix("")
    stream.save("a")
    stream.restart(lambda: sh(f"cp -a {store} backup"))
    stream.save("bc")
    events = stream.plain.call(stream.library.events())
    if not control:
        stream.restart(lambda: sh(f"rm -r {store}; mv backup {store}"))
    stream.save("xyz")

    async def first() -> bytes:
        return (await asyncio.wait_for(anext(events), 30)).body

    given = stream.plain.call(first())
    expect(given == (b"x" if control else b'{"messages": null}'), f"it gives {given!r}")


@case()
def reader_asks_for_more_than_nats_will_hold(control: bool) -> None:
    """It catches up on small messages and then on 29 MB of large ones. In the control all are small."""
    stream = Stream()
    client, sizes = stream.plain.client, [1] * 1200 + [1 if control else 96_000] * 300

    async def follow() -> None:
        for size in sizes:
            await client.request("homing.ping.ann", bytes(size), 30)
        events, taken = await stream.library.events(after=Position()), 0
        before = client.stats["in_bytes"]
        for size in sizes:
            expect(len((await anext(events)).body) == size, "an event is wrong")
            await client.flush(30)
            taken += size
            ahead = client.stats["in_bytes"] - before - taken
            expect(ahead < 10 << 20, f"it is sent {ahead} bytes ahead")

    stream.plain.call(asyncio.wait_for(follow(), 100))
