"""Photos' events, from the ledger to a subscriber, to a stream and to a program that was away."""

import json
import sys
from collections.abc import Iterable
from pathlib import Path
from queue import Empty

from faults.cases.events import Subscription, start_app, start_fleet
from rig.case import case, expect, need, until
from rig.fleet import Fleet, Node
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import ROOT, Process

PHOTOS = "homing.photo.*"


def uploads(deliveries: Iterable[int]) -> list[str]:
    return [f"upload {it}" for it in deliveries]


def relay_of(fleet: Fleet) -> Node:
    def relays() -> list[Node]:
        said = "publishing photos' events"
        return [it for it in fleet.backends if said in it.process.log()]

    need(until(relays, 30), "no backend publishes photos' events")
    return relays()[0]


@case()
def absent_program_misses_photos_events(control: bool) -> None:
    """With no stream, photos come while a program and NATS are both away. In the control NATS stays."""
    server = Nats().start()
    fleet = start_fleet()
    app = start_app(fleet)

    def start_program() -> Process:
        example = ROOT / "examples/photo_events.py"
        return Process("program", sys.executable, example, "place.json")

    def expect_deliveries(program: Process, deliveries: range) -> None:
        for delivery in deliveries:
            driver, got, key = (program.line(30) or "- - -").split()
            expect(
                (driver, got) == ("ann", str(delivery)), f"{got} came for {delivery}"
            )
            expect((fleet.home / "photos" / key).is_file(), f"no photo is at {key}")

    program = start_program()
    app.do(*uploads(range(3)))
    expect_deliveries(program, range(3))
    place = Path("place.json")
    is_noted = until(lambda: place.exists() and '"after": 3' in place.read_text(), 30)
    need(is_noted, "the program does not note its place")
    program.kill()
    app.do(*uploads(range(3, 6)))
    if not control:
        server.kill()
    app.do(*uploads(range(6, 9)), *uploads([0]))
    fleet.backends[0].kill()
    fleet.backends[0].start()
    if not control:
        server.start()
    program = start_program()
    app.do(*uploads([9]))
    expect_deliveries(program, range(3, 10))


def lose_the_relay(how: str) -> None:
    """Photos come before, during and after the loss of the backend that publishes their events."""
    server, ledger = Nats(jetstream=True).start(), Ledger()
    server.add_stream("E", PHOTOS)
    fleet = start_fleet(backends=3, ledger=ledger, photo="E")
    events, app = Subscription(server, PHOTOS), start_app(fleet)
    app.do(*uploads(range(3)))
    relay = relay_of(fleet)
    if how == "kill":
        relay.kill()
    elif how == "pause":
        relay.pause()
    elif how == "cut":
        ledger.cut_off(fleet.backends.index(relay) + 1)
    app.do(*uploads(range(3, 10)), seconds=90)
    seen: list[int] = []
    while len(seen) < 12:
        if len(seen) == 10:
            if how == "pause":
                relay.resume()
            app.do(*uploads(range(10, 12)), seconds=90)
        try:
            while (seq := json.loads((events.next_msg(30)).data)["seq"]) in seen:
                pass
        except Empty:
            expect(False, f"photos' events stop after {seen}")
        seen.append(seq)
    expect(seen == [*range(1, 13)], f"photos' events are out of order: {seen}")

    def count() -> int:
        return int(server.api("STREAM.INFO.E")["state"]["messages"])

    expect(until(lambda: count() == 12, 30), f"the stream has {count()} of 12 events")


@case()
def photos_events_die_with_their_relay(control: bool) -> None:
    """The backend that publishes photos' events is killed. In the control it lives."""
    lose_the_relay("" if control else "kill")


@case()
def photos_events_wait_for_a_hung_relay(control: bool) -> None:
    """The same, where it is paused and later wakes."""
    lose_the_relay("" if control else "pause")


@case()
def photos_events_wait_for_a_relay_without_the_ledger(control: bool) -> None:
    """The same, where it is cut from the ledger."""
    lose_the_relay("" if control else "cut")
