"""Ann's app restarts onto another backend. The earlier run's pings must not be saved after the new one's."""

import base64
import hmac
import signal
import time
from functools import partial

from faults.kit import app as sourced
from faults.kit.clocks import Clock
from faults.kit.dispatch import App, add_backend, start, stored
from faults.kit.pings import expect_restart, expect_runs, wait_settled
from rig.case import case, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.nats import Nats
from rig.network import cut_tcp, resolve
from rig.process import Probe

NAMED = "dispatch.streams.ping=E"


def check(fleet: Fleet, server: Nats) -> None:
    expect_restart(fleet, server, range(41), 99)


def begin(has_stream: bool) -> tuple[Nats, Fleet, App]:
    server = Nats(jetstream=True).start()
    if has_stream:
        server.add_stream("E", "homing.ping.*")
    fleet, dispatcher = start(1, NAMED, "backend.weight=1", server=server)
    pings, app = dispatcher.follow("ping.ann"), App(fleet)
    app.do("say 0")
    need(until(lambda: pings, 30), "the first ping is not heard")
    return server, fleet, app


def add_second(fleet: Fleet) -> None:
    wait_ready(add_backend(fleet, NAMED, "backend.weight=1000").start())
    time.sleep(2)


@case()
def pings_sent_into_a_short_pause_are_saved_late(control: bool) -> None:
    """NATS and the stream are well. The first backend pauses for 2 s, and the app pings and restarts. In the control it runs."""
    server, fleet, app = begin(True)
    add_second(fleet)
    if not control:
        fleet.backends[0].pause()
    app.tell("\n".join(f"say {it}" for it in range(1, 41)))
    need(all(app.line(5) for _ in range(40)), "the app takes no pings")
    time.sleep(0.1)
    app.kill()
    App(fleet).do("say 99")
    time.sleep(2)
    fleet.backends[0].resume()
    check(fleet, server)


@case()
def pings_sent_into_a_balancers_pause_are_saved_late(control: bool) -> None:
    """The same with one backend, which runs. The first run's balancer pauses for 2 s, and the second run has another."""
    server, fleet, app = begin(True)
    wait_ready(fleet.balancer().start())
    time.sleep(2)
    if not control:
        fleet.balancers[0].pause()
    app.do("say 1", "say 2")
    time.sleep(0.2)
    app.kill()
    enter = ["env", "-C", str(app.home)]
    resolve("127.0.9.2 fleet.test")
    token = fleet.token()
    Probe("courier", "fleet.test:4433", fleet.ca, token, enter=enter).do("say 99")
    need(until(lambda: b"99" in stored(server), 30), "the new ping is not saved")
    fleet.balancers[0].resume()
    check(fleet, server)


@case()
def app_restarts_with_an_expired_token_during_a_short_pause(control: bool) -> None:
    """As `app-restarts-during-a-short-pause`, but the new run first shows its cached token, which has expired. The control's is good."""
    server, fleet, app = begin(False)
    app.do("say 1", "say 2")
    add_second(fleet)
    app.kill()
    key = bytes.fromhex((fleet.home / "token.key").read_text().split()[0])
    claim = f"v1.YW5u.{int(time.time()) + (600 if control else -5)}"
    mac = base64.urlsafe_b64encode(hmac.digest(key, claim.encode(), "sha256"))
    fresh, later = fleet.token(), sourced.App(fleet, PUBLIC)
    later.do(f"open ann {app.home}/queue {claim}.{mac.rstrip(b'=').decode()}")
    need(
        control or until(lambda: "Expired" in later.ask("rejection"), 9), "it is taken"
    )
    later.do(f"token {fresh}")
    time.sleep(1)
    fleet.backends[0].pause()
    server.add_stream("E", "homing.ping.*")
    later.do("ping 99")
    time.sleep(2)
    fleet.backends[0].resume()
    check(fleet, server)


@case()
def app_restarts_onto_a_backend_that_began_without_nats(control: bool) -> None:
    """As `app-restarts-while-nats-is-away`, but the second backend starts during the outage. The control's starts before it."""
    server, fleet, app = begin(False)
    app.do("say 1", "say 2")
    if control:
        add_second(fleet)
    mends = [cut_tcp([4222], f"127.0.2.{it}") for it in (1, 2)]
    time.sleep(4)
    if not control:
        add_second(fleet)
    app.kill()
    server.add_stream("E", "homing.ping.*")
    App(fleet).do("say 99")
    time.sleep(1)
    log = fleet.backends[1].process.log
    mends[1]()
    need(until(lambda: log().count("connected to NATS") > control, 30), "no NATS")
    time.sleep(2)
    mends[0]()
    check(fleet, server)


@case()
def app_restarts_while_its_backend_stops_without_nats(control: bool) -> None:
    """The first backend has stopped, and waits with Ann's pings. NATS returns to it 2 s after the other. In the control it runs."""
    server = Nats(jetstream=True).start()
    times = 'backend.drain="100s"', "backend.weight=1"
    fleet, dispatcher = start(1, NAMED, *times, server=server)
    pings, app = dispatcher.follow("ping.ann"), sourced.App(fleet)
    app.do(f"open ann phone {fleet.token()}")
    for it in range(3):
        app.do(f"ping {it}")
    need(until(lambda: len(pings) >= 3, 30), "her pings are not heard")
    wait_ready(add_backend(fleet, NAMED, "backend.weight=1000").start())
    first, second = fleet.backends
    mends = [cut_tcp([4222], f"127.0.2.{it}") for it in (1, 2)]
    app.do("close")
    if not control:
        first.signal(signal.SIGTERM)
        heard = fleet.balancers[0].process.log
        need(until(lambda: "said goodbye" in heard(), 30), "it drains on")
    time.sleep(8)
    server.add_stream("E", "homing.ping.*")
    later = App(fleet)
    later.do("say 99")
    time.sleep(1)
    mends[1]()
    log = second.process.log
    need(until(lambda: log().count("connected to NATS") > 1, 30), "no NATS")
    time.sleep(2)
    mends[0]()
    check(fleet, server)


def restart_beside_a_pause(control: bool, closes: bool) -> None:
    server = Nats(jetstream=True).start()
    fleet, dispatcher = start(2, NAMED, server=server)
    pings, drivers = dispatcher.follow("ping.*"), [f"d{it}" for it in range(8)]
    opens = {it: f"open {it} {it} {fleet.token(it)}" for it in drivers}
    earlier, later = ({it: sourced.App(fleet) for it in drivers} for _ in range(2))

    def has_heard(body: bytes) -> bool:
        return any(it.data == body for it in pings)

    time.sleep(2)
    if not control:
        fleet.backends[1].pause()
    time.sleep(1.5)
    for driver, app in earlier.items():
        app.do(opens[driver])
        app.do(f"ping {driver}-1")
    need(until(lambda: len(pings) >= len(drivers), 30), "their pings are not heard")
    time.sleep(1)
    for app in earlier.values():
        app.kill()
    fleet.backends[1].resume()
    time.sleep(0.1)
    for driver, app in later.items():
        app.tell(f"20 {opens[driver]}\n20 ping {driver}-2")
    if closes:
        for driver, app in later.items():
            last = f"{driver}-2".encode()
            need(until(partial(has_heard, last), 30), "a later ping is not heard")
            app.tell("20 close")
    time.sleep(3)
    server.add_stream("E", "homing.ping.*")
    wait_settled(fleet)
    kept = [it.decode().split("-") for it in stored(server)]
    for driver in drivers:
        own = [int(number) for name, number in kept if name == driver]
        # If both runs have ended, the first ping that reaches the stream shuts the other out.
        if not (closes and own == [1]):
            expect_runs(own, [1], [2])


@case()
def app_restarts_onto_a_backend_that_has_just_woken(control: bool) -> None:
    """While the stream is away, 8 apps ping on one backend, and restart as the other wakes. In the control none pauses."""
    restart_beside_a_pause(control, closes=False)


@case()
def app_closes_on_a_backend_that_has_just_woken(control: bool) -> None:
    """The same, but each second run closes its session once its ping is heard."""
    restart_beside_a_pause(control, closes=True)


@case()
def clock_that_is_set_back_hides_a_pings_wait(control: bool) -> None:
    """The stream is away. The first backend's clock steps back 50 s, and the app pings into its pause and restarts. In the control it does not step."""
    server = Nats(jetstream=True).start()
    fleet = Fleet()
    fleet.balancer(listen=PUBLIC)
    clock = Clock(first := add_backend(fleet, NAMED, "backend.weight=1"), 0)
    wait_ready(*(it.start() for it in fleet.nodes))
    app = App(fleet)
    app.do("say 0")
    add_second(fleet)
    clock.set(0 if control else -50)
    first.pause()
    app.do("say 1", "say 2")
    time.sleep(0.2)
    app.kill()
    App(fleet).do("say 99")
    time.sleep(2)
    first.resume()
    time.sleep(3)
    server.add_stream("E", "homing.ping.*")
    check(fleet, server)
