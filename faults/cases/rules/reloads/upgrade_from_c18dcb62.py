"""A running fleet of c18dcb62 is upgraded by the changelog's steps, in their order."""

import hashlib
import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.cases.rules.reloads.upgrade_under_load_loses_nothing import restart
from faults.kit.dispatch import Dispatcher, wait_online
from faults.kit.tools import send
from rig import config
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, Node, setting, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING, Probe, Process, release

OLD = release("c18dcb62")
DIGEST = hashlib.sha256(b"\x07" * 100_000).hexdigest()


class OldApp(Probe):
    """That release's probe has one photo, and its pings differ only in length."""

    def __init__(self, fleet: Fleet, driver: str) -> None:
        self.driver, self.sent = driver, 0
        Path(driver).mkdir(exist_ok=True)
        argv = OLD.with_name("fault-probe"), "courier", PUBLIC, fleet.ca
        Process.__init__(self, driver, "env", "-C", driver, *argv, fleet.token(driver))
        self.do("ping 1000")

    def must(self, *commands: str) -> None:
        for command in commands:
            expect(self.does(command, 60), f"{self.driver} cannot {command}")

    def work(self, stop: threading.Event) -> None:
        while not stop.wait(0.4) and self.sent < 500:
            n = self.sent = self.sent + 1
            self.must(f"enqueue p{n}", f"ping {n}", *["switch_to lo"] * (n % 4 == 0))

    def read_an_update(self, dispatcher: Dispatcher, sequence: int) -> None:
        self.tell("update")
        result = dispatcher.settle(f"update.{self.driver}", "route", Sequence=sequence)
        expect(result == "read" and self.line(20), f"an update got {result}")


def old_fleet(nats: Nats) -> Fleet:
    fleet = Fleet(seeds=3, program=OLD, on_minio=True)
    config.put(fleet.config, "dispatch.nats", nats.url)
    for _ in range(3):
        fleet.balancer(*setting("balancer.shared=true"), listen=PUBLIC).argv[0] = OLD
    for _ in range(2):
        fleet.backend(program=OLD)
    wait_ready(*[it.start() for it in fleet.nodes])
    return fleet


def migrate(fleet: Fleet) -> None:
    """Steps 2 and 3."""
    fleet.ledger, fleet.program = Ledger(standby=True), HOMING
    for settings in fleet.config, *(it.config for it in fleet.nodes):
        config.put(settings, "fleet.quorum", 2)
        config.put(settings, "courier.ledger", fleet.ledger.url())
    fleet.homing("photos", "create")


def mix(fleet: Fleet) -> list[Node]:
    """Steps 4 and 5. Gives the old backends."""
    old = [*fleet.backends]
    for _ in old:
        fleet.backend(program=HOMING).start()
    for balancer in fleet.balancers[:-1]:
        restart(balancer, HOMING)
    return old


def finish(fleet: Fleet, old: list[Node]) -> None:
    """Step 6."""
    fleet.balancers[-1].signal(signal.SIGTERM)
    for pause in 1, 0:
        for backend in old:
            if backend.process.is_running():
                backend.signal(signal.SIGTERM)
        time.sleep(pause)
    has_exited = until(lambda: not any(it.process.is_running() for it in old), 20)
    expect(has_exited, "an old backend drains on")
    restart(fleet.balancers[-1], HOMING)


@case()
def upgrade_from_c18dcb62_loses_nothing(control: bool) -> None:
    """Released apps roam, ping and send photos throughout, and the dispatcher pauses as step 4 says. The control has no load."""
    nats = Nats().start()
    fleet, dispatcher = old_fleet(nats), Dispatcher(nats.url)
    pings, events = dispatcher.follow("ping.*"), dispatcher.follow("photo.*")
    apps, stop = [OldApp(fleet, f"d{n}") for n in range(6)], threading.Event()
    for app in apps:
        app.read_an_update(dispatcher, 1)
    need(dispatcher.settle("revoke.eve", Sequence=1) == "revoked", "Eve is not revoked")
    with ThreadPoolExecutor(len(apps)) as pool:
        load = [] if control else [pool.submit(it.work, stop) for it in apps]
        try:
            time.sleep(3)
            migrate(fleet)
            finish(fleet, mix(fleet))
            time.sleep(3)
        finally:
            stop.set()
    for it in load:
        it.result()
    for app in apps:
        app.must(*["receipt"] * app.sent, "ping 1000")
        wait_online(dispatcher, app.driver)
        app.read_an_update(dispatcher, 2)
    sent = {(it.driver, n + 1) for it in apps for n in range(it.sent)}

    def named(rows: list[str] | list[bytes]) -> set[tuple[str, int]]:
        return {(it["driver"], int(it["delivery"][1:])) for it in map(json.loads, rows)}

    def unannounced() -> set[tuple[str, int]]:
        return sent - named([it.data for it in events])

    verified = fleet.homing("photos", "verify", check=False)
    expect(verified.returncode == 0, f"verify says {verified}")
    rows = fleet.homing("photos", "list").stdout.splitlines()
    expect(named(rows) == sent, f"photos are lost: {sent - named(rows)}")
    expect(all(DIGEST in it for it in rows), "a photo has other bytes")
    expect(until(lambda: not unannounced(), 30, 0.2), f"no events: {unannounced()}")
    heard = {(it.subject.split(".")[-1], len(it.data)) for it in pings}
    expect(sent <= heard, f"confirmed pings are lost: {sent - heard}")
    refusal = send(fleet.ca, fleet.token("eve"), "p", b"photo")
    expect("token" in refusal, f"a revocation is lost: {refusal}")
    say(len(sent), "photos and pings came through")


@case()
def sessions_misses_the_old_backends_in_an_upgrade(control: bool) -> None:
    """The operator looks for a driver after step 5. In the control, after step 6."""
    fleet = old_fleet(Nats().start())
    app = OldApp(fleet, "ann")
    app.pause()
    migrate(fleet)
    old = mix(fleet)
    wait_ready(*fleet.backends[len(old) :])
    need(sum(it.metric("homing_sessions ") for it in old), "no old backend has her")
    if control:
        finish(fleet, old)
        app.resume()
        app.must("ping")
    found = fleet.homing("sessions", "ann", check=False)
    is_honest = found.returncode or "127.0.1." in found.stdout
    expect(is_honest, f"her session is missed, with exit 0: {found.stdout}")
