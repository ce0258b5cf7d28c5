"""Pings in packs are saved as surely as single ones, and their reader finds each once and in order."""

import time

from faults.kit.dispatch import App, start, stored
from faults.kit.pings import wait_settled
from rig.case import case, expect, need, until
from rig.fleet import Fleet, setting
from rig.nats import Nats, cluster
from rig.network import cut_tcp
from rig.packs import Ping, Reader, unpack

SPLIT = 'dispatch.streams.packs=["P0", "P1"]'
WHOLE = 'dispatch.streams.packs=["P0"]'
DRIVERS = [f"d{n}" for n in range(8)]
# How many of them belong to the first of two parts.
FIRST_PART = 3


def start_packing(backends: int, packs: str, server: Nats) -> Fleet:
    fleet, _ = start(backends, packs, server=server)
    fleet.homing("streams", "create", *setting(f'dispatch.nats="{server.url}"', packs))
    return fleet


def read(server: Nats, stream: str) -> list[Ping]:
    reader = Reader()
    return [ping for pack in stored(server, stream) for ping in reader.read(pack)]


@case()
def packed_pings_are_lost_with_a_leader_and_a_backend(control: bool) -> None:
    """Eight drivers ping into two streams. A stream's leader is killed, and then a backend. In the control neither is."""
    servers = cluster()
    fleet = start_packing(2, SPLIT, servers[0])
    # Backends know only the first server.
    while (leader := servers[0].leader("P0")) == 0:
        servers[0].api("STREAM.LEADER.STEPDOWN.P0")
    apps = [App(fleet, it) for it in DRIVERS]
    for size in range(1, 90):
        for app in apps:
            app.do(f"post {size}")
        if size == 30 and not control:
            servers[leader].kill()
        if size == 60 and not control:
            max(fleet.backends, key=lambda it: it.metric("homing_sessions ")).kill()
        time.sleep(0.03)
    for app in apps:
        expect(app.does("saved 65536", 60), "the largest ping is not saved")
    parts = [read(servers[0], it) for it in ("P0", "P1")]
    for driver in DRIVERS:
        sizes = sorted([len(it.body) for it in p if it.driver == driver] for p in parts)
        expect(sizes == [[], [*range(1, 90), 65536]], f"{driver}'s pings are {sizes}")
    packs = [[*unpack(it)] for name in ("P0", "P1") for it in stored(servers[0], name)]
    count = sum(map(len, packs))
    expect(all(parts) and len(packs) < count / 2, f"{len(packs)} packs hold {count}")
    need(control or count > 90 * len(DRIVERS), "no ping is repeated")


@case()
def part_without_a_stream_holds_up_other_packs(control: bool) -> None:
    """One of two streams is made late. Until then none of its pings is confirmed, and all of the other's are."""
    server = Nats().start()
    server.add_stream("P0", "homing.pings.0")
    if control:
        server.add_stream("P1", "homing.pings.1")
    fleet, _ = start(1, SPLIT, server=server)
    apps, saved = (
        [App(fleet, it) for it in DRIVERS],
        "homing_dispatch_saved_pings_total",
    )
    for app in apps:
        app.do("post 1", "post 2")
    expect(until(lambda: len(read(server, "P0")) == 2 * FIRST_PART, 20), "pings wait")
    if not control:
        time.sleep(2)
        count = fleet.backends[0].metric(saved)
        expect(count == 2 * FIRST_PART, f"{count} pings are called saved")
        server.add_stream("P1", "homing.pings.1")
    wait_settled(fleet)
    kept = sorted(
        (it.driver, len(it.body)) for p in "01" for it in read(server, f"P{p}")
    )
    expect(kept == [(it, n) for it in DRIVERS for n in (1, 2)], f"they have {kept}")


@case()
def dead_runs_packed_ping_passes_for_the_latest(control: bool) -> None:
    """A backend without NATS holds a run's ping until the next run's is saved by another. In the control it has NATS."""
    server = Nats().start()
    fleet = start_packing(2, WHOLE, server)
    app = App(fleet)
    need(app.does("saved 1", 15), "the first ping is not saved")
    first = next(n for n in (1, 2) if fleet.backends[n - 1].metric("homing_sessions "))
    mend = None if control else cut_tcp([4222], f"127.0.2.{first}")
    app.do("post 2")
    time.sleep(0.5)
    for _ in range(30):
        app.kill()
        app = App(fleet)
        if until(lambda: fleet.backends[2 - first].metric("homing_sessions "), 0.2):
            break
    need(app.does("saved 3", 30), "the next run's ping is not saved")
    if mend:
        mend()
    wait_settled(fleet)
    pings = read(server, "P0")
    need(control or [len(it.body) for it in pings] == [1, 3, 2], "no ping is late")
    ordered = [len(it.body) for it in sorted(pings, key=lambda it: it.session_ms)]
    expect(sorted(ordered[:2]) + ordered[2:] == [1, 2, 3], f"they sort as {ordered}")


@case()
def pack_waits_after_nats_has_raised_its_limit(control: bool) -> None:
    """A pack is over `max_payload` until NATS is reloaded with a larger one. In the control it fits from the start."""
    server = Nats(0, f"max_payload: {'1MB' if control else '32KB'}").start()
    fleet = start_packing(1, WHOLE, server)
    app = App(fleet, "ann")
    app.do("post 60000")
    said = "events are waiting: a message is over the server's max_payload"
    has_said = control or until(lambda: said in fleet.backends[0].process.log(), 60)
    expect(has_said, "the log gives no cause")
    server.reload("max_payload: 1MB")
    expect(app.does("saved 1", 60), "the pack still waits")
    sizes = [len(it.body) for it in read(server, "P0")]
    expect(sizes == [60000, 1], f"the stream has {sizes}")
