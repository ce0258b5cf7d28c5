"""What a backend that has lost NATS says through the ledger."""

import json
import time

from faults.kit.dispatch import App, add_backend, start, stored
from rig.case import case, expect, need, until
from rig.fleet import Node, drain, wait_ready
from rig.nats import Nats
from rig.network import Mend, cut_tcp
from rig.postgres import Ledger
from rig.process import sh

COUNT = "SELECT count(*) FROM homing.deposits"


def kinds_saved(server: Nats, backend: Node) -> list[str]:
    """The arrivals, departures and ends of leases that the stream holds of a backend, in its order."""
    events = (json.loads(it) for it in stored(server, "HOMING") if b'"lease"' in it)
    log = backend.process.log()
    return [
        "gone" if "name" in it else "departed" if "cause" in it else "arrived"
        for it in events
        if it["backend"] in log
    ]


def cut_from_nats(backend: Node, way: int = 1) -> Mend:
    mend = cut_tcp([4222], f"127.0.2.{way}")
    need(until(lambda: "lost NATS" in backend.process.log(), 30), "it keeps NATS")
    return mend


def expect_saved(server: Nats, backend: Node, kinds: list[str]) -> None:
    until(lambda: "gone" in kinds_saved(server, backend), 30, 0.5)
    saved = kinds_saved(server, backend)
    expect(saved == kinds, f"the stream has {saved}")


@case()
def gone_follows_a_killed_backends_events(control: bool) -> None:
    """Ann arrives at a backend with no NATS and is sent on, and it is then killed. In the control it regains NATS first."""
    server, ledger = Nats().start(), Ledger()
    fleet, _ = start(server=server, ledger=ledger)
    mend = cut_from_nats(backend := fleet.backends[0])
    App(fleet).tell("ping")
    need(until(lambda: backend.metric("homing_sessions "), 30), "she has no session")
    add_backend(fleet).start()
    need(until(lambda: "a session ended" in backend.process.log(), 40), "she stays")
    time.sleep(2)
    if control:
        mend()
        expect(until(lambda: ledger.sql(COUNT) == "0", 30), "stale deposits stay")
    backend.kill()
    expect_saved(server, backend, ["arrived", "departed", "gone"])
    expect(ledger.sql(COUNT) == "0", "published deposits stay")


@case()
def gone_ends_an_arrival_that_nobody_could_take(control: bool) -> None:
    """Ann's backend has lost the ledger too when she arrives, and is killed. In the control it keeps the ledger."""
    server, ledger = Nats().start(), Ledger()
    fleet, _ = start(server=server, ledger=ledger)
    cut_from_nats(backend := fleet.backends[0])
    if not control:
        ledger.cut_off(1)
    App(fleet).tell("ping")
    need(until(lambda: backend.metric("homing_sessions "), 30), "she has no session")
    time.sleep(2)
    backend.kill()
    sh("ss -K dst 127.0.2.1")
    add_backend(fleet).start()
    expect_saved(server, backend, ["arrived"] * control + ["gone"])


@case()
def deposits_outlast_an_old_backends_gone(control: bool) -> None:
    """A lease's end has been announced without its deposits, which fill several batches. In the control it has one."""
    server, ledger, count = Nats().start(), Ledger(), 1 if control else 1200
    _, dispatcher = start(server=server, ledger=ledger)
    arrivals = dispatcher.follow("arrived.ann")
    ledger.sql(f"""
        INSERT INTO homing.leases (backend, name, state, renewals, joined, owes_events, at_us)
        VALUES (7, '', 1, 1, 1, 0, {time.time_ns() // 1000});
        INSERT INTO homing.deposits SELECT 7, n, 'arrived',
            convert_to(json_build_object('driver', 'ann', 'number', n)::text, 'UTF8')
        FROM generate_series(1, {count}) n""")
    expect(until(lambda: ledger.sql(COUNT) == "0", 60, 0.5), "deposits stay")
    saved = server.api("STREAM.INFO.HOMING")["state"]["messages"]
    numbers = dict.fromkeys(json.loads(it.data)["number"] for it in arrivals)
    expect(saved == count, f"the stream has {saved} of {count}")
    expect([*numbers] == [*range(1, count + 1)], "they are out of order")


@case()
def vacant_backend_admits_drivers_once_it_is_needed(control: bool) -> None:
    """A backend with no NATS has said that it has no driver, and the other then stops. In the control NATS returns first."""
    fleet, dispatcher = start(2)
    other, vacant = fleet.backends
    wait_ready(vacant)
    mend = cut_from_nats(vacant, 2)
    need(dispatcher.settle("update.bob", Sequence=1) == "offline", "it is not vacant")
    if control:
        mend()
    drain(other)
    App(fleet).tell("ping")
    has_begun = until(lambda: "a session began" in vacant.process.log(), 20)
    expect(has_begun, "the last backend admits nobody")
