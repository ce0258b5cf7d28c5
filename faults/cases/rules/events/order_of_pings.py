"""Each ping names the last one of its subject. That must cost no ping that is confirmed, or that nothing has passed."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from faults.cases.migrations import migrate, old_fleet
from faults.kit.delay import Delay
from faults.kit.dispatch import App, Dispatcher, add_backend, start, stored
from faults.kit.pings import expect_restart, wait_settled
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, drain, setting, wait_ready
from rig.nats import Nats, cluster
from rig.network import cut_tcp
from rig.postgres import Ledger
from rig.process import Probe, release

NAMED = "dispatch.streams.ping=E"
OVERTAKEN = 'homing_dispatch_events_total{outcome="overtaken"}'


def overtaken(fleet: Fleet) -> float:
    return sum(it.metric(OVERTAKEN) for it in fleet.backends)


def expect_each(server: Nats, *phones: range) -> None:
    """Each phone's pings, which differ in their size, are there once and in order."""
    kept = [len(it) for it in stored(server)]
    for sizes in phones:
        own = [it for it in kept if it in sizes]
        expect(own == [*sizes], f"the stream has one phone's pings as {own}")


def confirm(app: Probe, sizes: range) -> None:
    for size in sizes:
        expect(app.does(f"saved {size}", 15), f"ping {size} is not saved in 15 s")


@case()
def two_live_phones_starve_each_other(control: bool) -> None:
    """One of Ann's phones pings 20 times in each round trip of the other, whose pings must all be confirmed meanwhile. The control's other phone is Bob's."""
    server, *_ = cluster()
    server.add_stream("E", "homing.ping.*", replicas=3)
    fleet, _ = start(2, NAMED, server=server)
    host, port = PUBLIC.split(":")
    Delay((host, 4000), (host, int(port)), 0.2)
    busy, token = App(fleet), fleet.token("bob" if control else "ann")
    other = Probe("courier", f"{host}:4000", fleet.ca, token)
    with ThreadPoolExecutor(1) as pool:
        confirming, size = pool.submit(confirm, other, range(1, 6)), 100
        while not confirming.done():
            busy.do(f"post {size}")
            size += 1
            time.sleep(0.01)
        confirming.result()
    confirm(busy, range(size, size + 1))
    say("overtaken:", overtaken(fleet), "of", size - 94)
    expect_each(server, range(1, 6), range(100, size + 1))


@case()
def twice_asked_ping_follows_a_later_runs(control: bool) -> None:
    """Another of Ann's phones passes a far one's ping twice. The far app ends while its answer is on the way, and its next run pings. In the control it is passed once."""
    server = Nats().start()
    server.add_stream("E", "homing.ping.*")
    fleet, _ = start(1, NAMED, server=server)
    host, port = PUBLIC.split(":")
    way = Delay((host, 4000), (host, int(port)), 1)
    far, near = Probe("courier", f"{host}:4000", fleet.ca, fleet.token()), App(fleet)
    confirm(far, range(1, 2))
    confirm(near, range(100, 101))
    before = overtaken(fleet)
    far.do("post 2")
    need(until(lambda: overtaken(fleet) > before, 10, 0.02), "the phone is not asked")
    if not control:
        confirm(near, range(101, 102))
        again = until(lambda: overtaken(fleet) > before + 1, 10, 0.02)
        need(again, "the phone is not asked again")
    # The request is on its way, and the answer will take 3 s.
    time.sleep(0.2)
    way.rtt = 6
    time.sleep(0.8)
    far.kill()
    confirm(Probe("courier", PUBLIC, fleet.ca, fleet.token()), range(200, 201))
    time.sleep(3)
    wait_settled(fleet)
    kept = [len(it) for it in stored(server)]
    expect(kept[-1] == 200, f"a ping is saved after a later run's: {kept}")


@case()
def closing_apps_only_ping_is_lost(control: bool) -> None:
    """The stream has an old ping of Ann's. A new run pings while its backend lacks NATS, and is killed. In the control it lives."""
    server = Nats().start()
    server.add_stream("E", "homing.ping.*")
    fleet, _ = start(1, NAMED, server=server)
    (app := App(fleet)).do("say 1")
    need(until(lambda: stored(server), 30), "the first ping is not saved")
    app.kill()
    time.sleep(17)
    app, mend = App(fleet), cut_tcp([4222], "127.0.2.1")
    app.do("say 2")
    time.sleep(1)
    if not control:
        app.kill()
    mend()
    expect(until(lambda: b"2" in stored(server), 20, 0.2), "the ping is lost")
    expect_restart(fleet, server, [1], 2)
    expect(not overtaken(fleet), "the phone is asked for a ping that none has passed")


@case()
def quick_restarts_only_ping_is_lost(control: bool) -> None:
    """The same, 2 s after the last run's ping, which another backend has saved. In the control the new run lives."""
    server = Nats().start()
    server.add_stream("E", "homing.ping.*")
    fleet, _ = start(1, NAMED, server=server)
    other = Dispatcher(server.url)
    other.call(other.client.publish("homing.ping.ann", b"1"))
    need(until(lambda: stored(server), 30), "the first ping is not saved")
    time.sleep(2)
    app, mend = App(fleet), cut_tcp([4222], "127.0.2.1")
    app.do("say 2")
    time.sleep(1)
    if not control:
        app.kill()
    mend()
    expect(until(lambda: b"2" in stored(server), 20, 0.2), "the ping is lost")
    expect_restart(fleet, server, [1], 2)


@case()
def stream_that_forgets_holds_pings_up(control: bool) -> None:
    """The stream keeps one ping of a driver for a second, and is purged. In the control it keeps all."""
    server = Nats().start()
    second = 10**9
    limits = {"max_msgs_per_subject": 1, "max_age": second, "duplicate_window": second}
    server.add_stream("E", "homing.ping.*", replicas=1, **({} if control else limits))
    fleet, _ = start(1, NAMED, server=server)
    app = App(fleet)
    for size in 1, 11, 21:
        confirm(app, range(size, size + 5))
        if not control:
            server.api("STREAM.PURGE.E")
        confirm(app, range(size + 5, size + 10))
        time.sleep(2)
    taken = server.api("STREAM.INFO.E")["state"]["last_seq"]
    expect(taken == 30, f"the stream has taken {taken} pings for 30")
    expect(not overtaken(fleet), "the phone is asked for a ping that none has passed")


@case()
def phone_that_repeats_nothing_loses_a_ping(control: bool) -> None:
    """A client that does not heed message 12 pings in turn with another of Ann's phones. In the control that one is Bob's."""
    server = Nats().start()
    server.add_stream("E", "homing.ping.*")
    fleet, _ = start(1, NAMED, server=server)
    app = App(fleet, "bob" if control else "ann")
    bare = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    for size in range(1, 6):
        confirm(app, range(size, size + 1))
        bare.do(f"ping {100 + size}")
        time.sleep(0.1)
    wait_settled(fleet)
    expect_each(server, range(1, 6), range(101, 106))


@case()
def pings_are_saved_twice_beside_the_release(control: bool) -> None:
    """Ann pings on while she is moved from a backend of cf46680e to a new one, back, and on again. In the control she stays."""
    server, ledger = Nats().start(), Ledger()
    server.add_stream("E", "homing.ping.*")
    fleet = old_fleet(ledger)
    migrate(fleet)
    table = setting(f'dispatch.nats="{server.url}"', NAMED, 'backend.drain="2s"')
    old = fleet.backend(*table, program=release("cf46680e")).start()
    new = add_backend(fleet, NAMED, 'backend.drain="2s"')
    wait_ready(*fleet.balancers, old)
    heard, app, size = Dispatcher(server.url).follow("ping.ann"), App(fleet), 1

    def ping(seconds: float) -> None:
        nonlocal size
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            app.do(f"post {size}")
            size += 1
            time.sleep(0.05)

    for leaving, coming, crashes in (
        (old, new, False),
        (new, old, True),
        (old, new, True),
    ):
        ping(1)
        if not control:
            wait_ready(coming.start())
            with ThreadPoolExecutor(1) as pool:
                pool.submit(leaving.kill if crashes else partial(drain, leaving))
                ping(3)
    confirm(app, range(size, size + 1))
    named = {
        "Nats-Expected-Last-Subject-Sequence" in (it.headers or {}) for it in heard
    }
    need(control or len(named) == 2, "only one kind of backend had her pings")
    expect_each(server, range(1, size + 1))
