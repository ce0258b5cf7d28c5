"""Updates through doors, by the Python library, while what surrounds a backend fails."""

import asyncio
import re
import sys
import time
from collections import Counter

from faults.cases.rules.updates.beside_the_release import run_backend, site
from faults.kit.dispatch import App, Dispatcher, add_backend, start, wait_online
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.network import cut_tcp
from rig.postgres import Ledger
from rig.process import HOMING, ROOT, release, sh

sys.path.append(str(ROOT / "crates/homing-dispatcher/python"))

import homing_dispatcher

DOOR = "dispatch.door.client_ca=dispatcher.pem"
Position = homing_dispatcher.Position


class Library:
    """It runs on the thread of a plain dispatcher."""

    def __init__(self, fleet: Fleet, plain: Dispatcher, patience: float = 30) -> None:
        settings = homing_dispatcher.Settings(
            server_name="localhost",
            ca=fleet.ca,
            certificate=fleet.home / "dispatcher.pem",
            key=fleet.home / "dispatcher.key",
            patience=patience,
        )
        self.call = plain.call
        self.own = homing_dispatcher.Dispatcher(plain.client, settings)
        self.call(self.own.__aenter__())

    def push(self, text: str) -> str:
        outcome = self.call(self.own.push("ann", text.encode()))
        say(text, "gets", outcome)
        return outcome.result


def ann_on_the_first_of_three() -> tuple[Fleet, Ledger, Dispatcher, App]:
    fleet, plain = start(1, DOOR, ledger=(ledger := Ledger()))
    (ann := App(fleet)).do("listen")
    wait_ready(*(add_backend(fleet, DOOR).start() for _ in range(2)))
    wait_online(plain)
    return fleet, ledger, plain, ann


@case()
def door_feeds_a_revoked_driver(control: bool) -> None:
    """Her backend loses the ledger and NATS, but not its dispatcher. In the control it keeps NATS."""
    fleet, ledger, plain, ann = ann_on_the_first_of_three()
    library = Library(fleet, plain, patience=0)
    need(until(lambda: library.push("before") == "read", 30), "no update is read")
    mends = [ledger.cut_off(1), *([] if control else [cut_tcp([4222], "127.0.2.1")])]
    cut_at = time.monotonic()
    need(plain.settle("revoke.ann", Sequence=1) == "revoked", "she is not revoked")
    time.sleep(max(0, cut_at + 8 - time.monotonic()))
    expect(library.push("secret") != "read", "a door takes her update after 8 s")
    gauge = "homing_dispatch_door_open "
    expect(fleet.backends[0].metric(gauge) == control, "its gauge is wrong")
    for mend in mends:
        mend()
    expect(until(lambda: fleet.backends[0].metric(gauge), 30), "the door stays shut")
    expect(library.push("secret") != "read", "the door opens before she is closed")
    expect("secret" not in ann.seen, "she has been shown an update")


@case()
def ledger_outage_shuts_the_doors(control: bool) -> None:
    """The ledger is away for 15 s, and another backend dies meanwhile. In the control neither happens."""
    fleet, ledger, plain, ann = ann_on_the_first_of_three()
    library = Library(fleet, plain)
    need(library.push("0") == "read", "no update is read")
    if not control:
        for backend in 1, 2, 3:
            ledger.cut_off(backend)
        fleet.backends[2].kill()
    for text in (texts := [str(it) for it in range(1, 16)]):
        time.sleep(1)
        expect(library.push(text) == "read", f"no update is read after {text} s")
    expect(until(lambda: ann.seen[1:] == texts, 10), f"she is shown {ann.seen}")


@case()
def doors_miss_the_drivers_of_an_old_backend(control: bool) -> None:
    """Her backend runs the last release, which has no door. In the control it runs this one, and has none either."""
    fleet, _, plain = site()
    manual = (ROOT / "docs/doors.md").read_text()
    [make_files] = re.findall(r"```sh\n(openssl.*?)```", manual, re.DOTALL)
    sh(f"cd {fleet.home}; {make_files}")
    fleet.balancer(listen=PUBLIC).start()
    run_backend(fleet, HOMING if control else release("cf46680e"))
    (ann := App(fleet)).do("listen")
    wait_online(plain)
    wait_ready(add_backend(fleet, DOOR, "backend.weight=0").start())
    library = Library(fleet, plain)
    for text in "left", "right":
        expect(library.push(text) == "read", "her update is not read")
    expect(until(lambda: ann.seen == ["left", "right"], 10), f"she sees {ann.seen}")
    reached = plain.call(library.own.push_topic("depot", b""))
    expect(control or not reached.is_whole, "the old backend is said to know topics")


@case()
def doors_collapse_under_four_times_their_load(control: bool) -> None:
    """The way to the door carries 100 updates a second, and is offered 400 for 10 s. In the control it is offered 50."""
    fleet, plain = start(1, DOOR)
    drivers = [f"d{it}" for it in range(8)]
    for driver in drivers:
        App(fleet, driver).do("listen")
        wait_online(plain, driver)
    sh("""tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate 8mbit burst 128k cburst 128k
        tc filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff match ip dport 5000 0xffff flowid 1:1""")
    library, began = Library(fleet, plain), time.monotonic()
    outcomes: list[tuple[float, float, str]] = []

    async def push(driver: str) -> None:
        since = time.monotonic() - began
        outcome = await library.own.push(driver, b"x" * 10_000)
        outcomes.append((since, time.monotonic() - began, outcome.result))

    async def offer() -> None:
        async with asyncio.TaskGroup() as tasks:
            due, turn = 0.0, 0
            while due < 25:
                await asyncio.sleep(began + due - time.monotonic())
                tasks.create_task(push(drivers[turn % len(drivers)]))
                due += 1 / (400 if due < 10 and not control else 50)
                turn += 1

    plain.call(offer())
    rate = sum(2 <= at < 10 and result == "read" for _, at, result in outcomes) / 8
    later = Counter(result for since, _, result in outcomes if since >= 20)
    slow_until = max((since for since, at, _ in outcomes if at > since + 1), default=0)
    say(f"{rate} are read a second, and updates are slow until {slow_until:.1f} s")
    say(Counter(result for *_, result in outcomes))
    expect(rate >= (45 if control else 90), f"only {rate} are read a second")
    expect(slow_until < 20, f"updates are slow until {slow_until:.1f} s")
    expect(set(later) == {"read"}, f"10 s after the load, updates get {later}")
