"""A latest value reaches dispatch ahead of what has piled up, outlasts an outage of NATS, and costs an older backend nothing."""

import time
from signal import SIGTERM

from nats.aio.msg import Msg

from faults.cases.migrations import migrate, old_fleet
from faults.kit.app import TOKEN, App, Radio
from faults.kit.dispatch import Dispatcher, add_backend, start
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain, setting, wait_ready
from rig.nats import Nats
from rig.network import cut_tcp
from rig.postgres import Ledger
from rig.process import release


def open_app(fleet: Fleet, address: str = PUBLIC) -> App:
    TOKEN.write_text(fleet.token())
    app = App(fleet, address)
    app.do("open ann phone")
    app.do("ping-confirmed first", 60)
    return app


def expect_value(heard: list[Msg], value: str) -> Msg:
    def find() -> list[Msg]:
        return [it for it in heard if it.data == value.encode()]

    expect(until(find, 60), f"dispatch never gets the value {value}")
    return find()[0]


@case()
def latest_value_passes_queued_pings(control: bool) -> None:
    """Pings and positions pile up with no coverage, which returns at 64 kbit/s. In the control no ping is sent."""
    fleet, dispatcher = start()
    heard, radio = dispatcher.follow("*.ann.>"), Radio(0.2, kbit=64)
    pings = dispatcher.follow("ping.ann")
    app = open_app(fleet, radio.address)
    app.do("latest a.* 0")
    first = expect_value(heard, "0")
    expect(first.subject == "homing.latest.ann.a%2E%2A", f"it is on {first.subject}")

    radio.has_coverage = False
    for number in range(1, 101):
        app.do(f"latest a.* {number}")
        if not control:
            app.do(f"ping {number:01000}")
    radio.has_coverage = True
    headers = expect_value(heard, "100").headers or {}
    expect(len(pings) < 50, f"the position waits behind {len(pings)} pings")
    expect(headers["Homing-Number"] == "100", f"it has the headers {headers}")
    values = {it.data for it in heard}
    expect(len(values) <= 4, f"replaced values are sent: {values}")


@case()
def latest_value_outlasts_an_outage_of_nats(control: bool) -> None:
    """A value is set once, while its backend's way to NATS is cut. In the control it is not cut."""
    fleet, dispatcher = start()
    heard, app = dispatcher.follow("latest.>"), open_app(fleet)
    mend = None if control else cut_tcp([4222], "127.0.2.1")
    app.do("latest status busy")
    if mend:
        backend = fleet.backends[0].process
        need(until(lambda: "lost NATS" in backend.log(), 60), "it keeps NATS")
        mend()
    expect_value(heard, "busy")


@case()
def latest_values_beside_the_release(control: bool) -> None:
    """An app sets values on a backend of cf46680e, and is then moved to a new one. In the control it sets only the last."""
    server, ledger = Nats().start(), Ledger()
    server.add_stream("E", "homing.ping.*")
    fleet, named = old_fleet(ledger), "dispatch.streams.ping=E"
    migrate(fleet)
    table = setting(f'dispatch.nats="{server.url}"', named, 'backend.drain="2s"')
    old = fleet.backend(*table, program=release("cf46680e")).start()
    wait_ready(*fleet.balancers, old)
    dispatcher = Dispatcher(server.url)
    heard, departures = dispatcher.follow("latest.>"), dispatcher.follow("departed.*")
    app = open_app(fleet)
    for number in range(0 if control else 150):
        app.do(f"latest position {number}")
        time.sleep(0.005)
    app.do("latest position last")
    app.do("upload parcel normal 50000 1", 60)
    app.do("ping-confirmed second", 60)
    expect(not departures, "the older backend closes the session")

    wait_ready(add_backend(fleet, named).start())
    drain(old)
    expect_value(heard, "last")


@case()
def latest_value_breaks_the_session_that_it_returns_to(control: bool) -> None:
    """A photo is under way on a draining backend, and the phone's next session dies. In the control that one lives."""
    fleet, dispatcher = start(1, 'backend.drain="180s"')
    heard, radio = dispatcher.follow("latest.>"), Radio(0.06, kbit=100)
    app = open_app(fleet, radio.address)
    app.do("latest position 0")
    expect_value(heard, "0")
    first, second = fleet.backends[0], add_backend(fleet).start()
    wait_ready(second)
    app.do("enqueue parcel normal 5000000 1")
    need(until(lambda: "upload is slow" in first.process.log(), 60), "no upload")
    first.signal(SIGTERM)
    need(until(lambda: len(heard) > 1, 60), "the phone opens no second session")
    if not control:
        second.kill()
    app.do("latest position 1")
    expect_value(heard, "1")
    expect("session ended" not in first.process.log(), "the older session is closed")
