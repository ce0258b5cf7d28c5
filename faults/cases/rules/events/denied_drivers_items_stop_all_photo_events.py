import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.cases.events import deny
from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until
from rig.fleet import Fleet
from rig.nats import Nats


@case()
def denied_drivers_items_stop_all_photo_events(control: bool) -> None:
    """NATS denies Ann's photos' subject while she sends 9,000 small items, and Bob then sends one. In the control she sends 300."""
    server = Nats(more=deny("publish", "homing.photo.ann")).start()
    fleet, dispatcher = start(2, server=server, login="admin:any@")
    events = dispatcher.follow("photo.bob")
    body = Path("body").absolute()
    body.write_bytes(b"x" * 4096)
    ann, bob = App(fleet, kind="items"), App(fleet, "bob", kind="items")
    count = 300 if control else 9000
    for number in range(count):
        ann.tell(f"upload parcel{number} status {body}")
        need((ann.line(30) or "").startswith("ok"), "an item gets no receipt")
    bob.do(f"upload parcel status {body}")
    expect(until(lambda: events, 45), "Bob's event is not published in 45 s")


@case()
def many_denied_drivers_stop_all_photo_events(control: bool) -> None:
    """NATS allows only Bob's photos' subject. 30 drivers send 100 items each, and 1,000 send one. In the control 100 do."""
    drivers = [f"driver{it}" for it in range(130 if control else 1030)]
    server = Nats(more=deny_photos(drivers)).start()
    fleet, dispatcher = start(server=server, login="admin:any@")
    events = dispatcher.follow("photo.*")

    def has_heard(driver: str) -> bool:
        return until(lambda: any(it.subject.endswith(driver) for it in events), 30)

    crowd(fleet, drivers)
    expect(has_heard("bob"), "Bob's event is not published in 30 s")
    server.reload(deny_photos(drivers[:-1]))
    expect(has_heard(drivers[-1]), "a driver's event waits once it is allowed")
    server.reload(deny_photos(["nobody"]))
    total = 30 * 99 + len(drivers) + 1
    expect(until(lambda: len(events) >= total, 30), f"{len(events)} of {total} come")
    numbers = [
        json.loads(it.data)["seq"] for it in events if it.subject.endswith("driver0")
    ]
    expect(numbers == sorted(numbers), "a driver's events are out of order")


@case()
def full_subjects_stop_all_photo_events(control: bool) -> None:
    """The stream keeps one event of each driver, and refuses more. 30 such drivers send 100 items each, and 1,000 send one. In the control 100 do."""
    drivers = [f"driver{it}" for it in range(130 if control else 1030)]
    server = Nats(jetstream=True).start()
    server.add_stream(
        "E",
        "homing.photo.*",
        discard="new",
        max_msgs_per_subject=1,
        discard_new_per_subject=True,
    )
    fleet, dispatcher = start(1, "dispatch.streams.photo=E", server=server)
    for driver in drivers:
        dispatcher.ask(f"photo.{driver}")

    def holds(count: int) -> bool:
        return bool(server.api("STREAM.INFO.E")["state"]["messages"] == count)

    need(holds(len(drivers)), "the subjects are not full")
    crowd(fleet, drivers)
    is_kept = until(lambda: holds(len(drivers) + 1), 30, 0.2)
    expect(is_kept, "Bob's event is not saved in 30 s")
    server.api("STREAM.UPDATE.E", name="E", subjects=["homing.photo.*"], discard="new")
    total = 30 * 99 + 2 * len(drivers) + 1
    expect(until(lambda: holds(total), 60, 0.2), "events wait once there is room")


def crowd(fleet: Fleet, drivers: list[str]) -> None:
    """The first 30 send 100 items each, the others one, and then Bob sends one."""
    body = Path("body").absolute()
    body.write_bytes(b"x" * 4096)

    def send(driver: str, count: int = 1) -> None:
        app = App(fleet, driver, kind="items")
        app.do(*(f"upload parcel{it} status {body}" for it in range(count)))
        app.kill()

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(send, drivers, [100] * 30 + [1] * len(drivers)))
    send("bob")


def deny_photos(drivers: list[str]) -> str:
    return deny("publish", *(f"homing.photo.{it}" for it in drivers))
