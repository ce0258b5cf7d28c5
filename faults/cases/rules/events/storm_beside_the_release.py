"""Pings and `offline` through several faults in a row, with backends and apps of cf46680e beside this release's."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from faults.cases.migrations import migrate, old_fleet
from faults.kit.dispatch import App, Dispatcher, add_backend, stored
from faults.kit.pings import wait_settled
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats, cluster
from rig.network import cut_tcp
from rig.postgres import Ledger
from rig.process import Process, release

NAMED = "dispatch.streams.ping=E"


class OldApp(App):
    def __init__(self, fleet: Fleet, driver: str) -> None:
        program, token = release("cf46680e", "fault-probe"), fleet.token(driver)
        self.seen = []
        Path(driver).mkdir()
        words = "env", "-C", driver, program, "courier", PUBLIC, fleet.ca, token
        Process.__init__(self, "old", *words)


def storm(fleet: Fleet, servers: list[Nats], ledger: Ledger) -> None:
    """The first backend is of cf46680e. The first server, which all backends use, stays."""
    old, first, second = fleet.backends
    while not (leader := servers[0].leader("E")):
        servers[0].api("STREAM.LEADER.STEPDOWN.E")
    servers[leader].kill()
    first.pause()
    time.sleep(5)
    first.resume()
    servers[leader].start()
    mend = cut_tcp([4222], "127.0.2.3")
    ledger.fail_over()
    time.sleep(3)
    old.kill()
    time.sleep(12)
    mend()
    wait_ready(old.start(), second)
    first.kill()
    servers[0].api("STREAM.LEADER.STEPDOWN.E")
    time.sleep(12)


@case()
def storm_beside_the_release_loses_a_ping(control: bool) -> None:
    """The stream's leader dies, backends are paused, cut off and killed, and the ledger fails over. The control is calm."""
    servers, ledger = cluster(), Ledger(standby=True)
    servers[0].add_stream("E", "homing.ping.*", replicas=3)
    migrate(fleet := old_fleet(ledger))
    table = setting(f'dispatch.nats="{servers[0].url}"', NAMED)
    fleet.backend(*table, program=release("cf46680e"))
    add_backend(fleet, NAMED)
    add_backend(fleet, NAMED)
    wait_ready(*fleet.balancers, *(it.start() for it in fleet.backends))
    dispatcher, drivers = Dispatcher(servers[0].url), [f"d{n}" for n in range(8)]
    apps = [(App, OldApp)[n % 2](fleet, it) for n, it in enumerate(drivers)]
    for app in apps:
        app.do("listen", "saved 1")
    arrivals, is_over = dispatcher.follow("arrived.*"), threading.Event()

    def ping(app: App, driver: str) -> list[str]:
        """The last confirmation covers all of them."""
        texts: list[str] = []
        while not is_over.wait(0.25):
            texts.append(f"{driver}-{len(texts)}")
            app.do(f"say {texts[-1]}")
        expect(app.does("saved 1", 60), f"{driver}'s last ping is not saved")
        return texts

    def push(driver: str) -> list[int]:
        """How many arrivals had been heard before each request that got `offline`."""
        counts = []
        while not is_over.wait(0.5):
            count, sequence = len(arrivals), time.time_ns() // 1000
            answer = dispatcher.ask(f"update.{driver}", "r", 2, Sequence=sequence)
            counts += [count] * (answer["result"] == "offline")
        return counts

    with ThreadPoolExecutor(2 * len(apps)) as pool:
        sent, offline = pool.map(ping, apps, drivers), pool.map(push, drivers)
        try:
            time.sleep(5) if control else storm(fleet, servers, ledger)
        finally:
            is_over.set()
    wait_settled(fleet)
    kept = [it.decode() for it in stored(servers[0])]

    def has_arrived(driver: str, after: int) -> bool:
        return any(it.subject.endswith(f".{driver}") for it in arrivals[after:])

    for driver, texts, counts in zip(drivers, sent, offline, strict=True):
        own = [it for it in kept if it.startswith(driver)]
        say(f"{driver}: {len(own)} pings, and {len(counts)} times offline")
        expect(own == texts, f"the stream has {driver}'s pings as {own}")
        is_true = not counts or until(partial(has_arrived, driver, counts[-1]), 15)
        expect(is_true, f"{driver} is called offline, and no arrival follows")


@case()
def failover_beside_the_release_loses_a_held_arrival(control: bool) -> None:
    """Ann's backend holds her arrival for lack of NATS, the ledger fails over, and the backend dies.

    A backend of cf46680e is left to announce that, and a new one joins it later. In the control Ann's has NATS.
    """
    server, ledger = Nats().start(), Ledger(standby=True)
    server.add_stream("E", "homing.arrived.*", "homing.departed.*")
    migrate(fleet := old_fleet(ledger))
    named = "dispatch.streams.arrived=E", "dispatch.streams.departed=E"
    own = add_backend(fleet, *named).start()
    wait_ready(*fleet.nodes)
    gone = Dispatcher(server.url).follow("gone.*")
    if not control:
        cut_tcp([4222], "127.0.2.1")
    app = App(fleet)
    need(until(lambda: own.metric("homing_sessions "), 10), "Ann does not arrive")
    time.sleep(2)
    ledger.fail_over()
    own.kill()
    app.kill()
    table = setting(f'dispatch.nats="{server.url}"', *named)
    fleet.backend(*table, program=release("cf46680e")).start()
    need(until(lambda: gone, 40), "the release's backend announces no end")
    add_backend(fleet, *named).start()

    def arrivals() -> list[str]:
        return [json.loads(it)["driver"] for it in stored(server)]

    expect(until(arrivals, 20, 0.5), "her arrival is lost")
    expect(arrivals() == ["ann"], f"the stream has the events of {arrivals()}")
