"""Buckets whose service is slow, is half restored, or stops keeping its word."""

import json
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

from faults.cases.store import have_receipts, upload, wait_for_store
from rig.bucket import PORT
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, Node, drain
from rig.process import HOMING, Probe
from rig.service import Answer, Objects, Request, Service

LABEL = "v1/label"


def is_photo(key: str, driver: str = "ann") -> bool:
    """Whether it is the key, or the path, of a write of the driver's `parcel`."""
    return f"v2/photos/{driver}/parcel." in key


def stored(service: Service, fleet: Fleet) -> bytes | None:
    """What the bucket holds under the key that Ann's receipt names."""
    listed = fleet.homing("photos", "list", "--driver", "ann").stdout
    found = service.objects.get(json.loads(listed)["key"]) if listed else None
    return found[0] if found else None


def last_sent() -> bytes:
    return Path("ann-parcel.jpg").read_bytes()


def findings(fleet: Fleet, *command: str) -> list[str]:
    """What `homing photos verify`, or another command, says of each driver."""
    lines = fleet.homing("photos", *(command or ["verify"]), check=False).stdout
    found = (json.loads(it) for it in lines.splitlines() if it.startswith("{"))
    return sorted(f"{it['finding']} {it['driver']}" for it in found)


def before_writes(service: Service, act: Callable[[Request], object]) -> None:
    """Calls `act` before each write takes effect."""

    class Watched(Request):
        def serve(self) -> None:
            act(self)
            super().serve()

        do_PUT = serve

    service.RequestHandlerClass = Watched


def running_fleet(backends: int = 1) -> Fleet:
    fleet = Fleet(on_service=True).start(1, backends, PUBLIC, HOMING)
    wait_for_store(*fleet.backends)
    return fleet


def give_a_receipt(fleet: Fleet) -> None:
    need(have_receipts([upload(fleet, "ann", "parcel", 5000)], 30), "no receipt")


def expect_no_second_receipt(fleet: Fleet) -> None:
    rival = upload(fleet, "ann", "parcel", 5000)
    until(lambda: rival.child.poll() is not None, 20)
    expect(rival.child.poll() != 0, "one delivery has receipts for two photos")


@case()
def dead_claimants_block_a_delivery(control: bool) -> None:
    """Two backends in turn die while writing different photos, and both writes land late. In the control none dies."""
    service = Service(refuses_overwrites=False)
    fleet = running_fleet()
    [backend] = fleet.backends
    claimed = threading.Event()
    late: Objects = {}

    def hold(method: str, key: str) -> None:
        if method == "PUT" and is_photo(key):
            with service.lock:
                late[key] = service.objects.pop(key)
            claimed.set()
            time.sleep(600)

    service.hold = hold
    for _ in range(0 if control else 2):
        claimed.clear()
        app = upload(fleet, "ann", "parcel", 5000)
        need(claimed.wait(30), "no photo is written")
        app.kill()
        backend.process.kill()
        wait_for_store(backend.start())
    service.hold = lambda *_: None
    with service.lock:
        service.objects |= late
    app = upload(fleet, "ann", "parcel", 5000)
    is_answered = until(lambda: app.child.poll() is not None, 30)
    is_stored = is_answered and stored(service, fleet) == last_sent()
    expect(is_stored, "the delivery stays blocked")


@case()
def error_page_gives_false_receipts(control: bool) -> None:
    """Just before a photo is written, a front answers 200 with a page for 4 s. In the control it says 502."""
    service, is_away = Service(refuses_overwrites=False), threading.Event()

    def go_away(request: Request) -> None:
        if is_photo(request.path) and not is_away.is_set():
            service.page = 502 if control else 200
            is_away.set()

    before_writes(service, go_away)
    fleet = running_fleet()
    apps = [upload(fleet, "ann", "parcel", 5000)]
    need(is_away.wait(30), "the photo is never written")
    apps.append(upload(fleet, "bob", "parcel", 5000))
    time.sleep(4)
    answered = [it.child.poll() for it in apps]
    expect(answered == [None, None], "a front's page gives a receipt or a conflict")
    service.page = None
    expect(have_receipts(apps, 60), "photos do not go on after the page has gone")
    expect(stored(service, fleet) == last_sent(), "a receipt has no photo")


@case()
def slow_store_takes_few_photos(control: bool) -> None:
    """A slow photo sets off a trial write, which the store is slower still to answer. In the control it is prompt."""
    service, is_tried = Service(), threading.Event()
    fleet = running_fleet()

    def hold(method: str, key: str) -> None:
        size = len(service.objects.get(key, (b"",))[0])
        if method == "PUT" and is_photo(key):
            is_tried.wait(30)
        elif method == "PUT" and size > 100_000:
            is_tried.set()
            time.sleep(0 if control else 600)

    service.hold = hold
    give_a_receipt(fleet)
    need(is_tried.is_set(), "there is no trial")
    if not control:
        is_ready = "homing_photo_store_ready"
        need(until(lambda: not fleet.backends[0].metric(is_ready), 30), "no stall")
    apps = [upload(fleet, f"driver{n}", "parcel", 5000) for n in range(4)]
    expect(have_receipts(apps, 20), "photos wait for a trial, at a store that is idle")


@case()
def slow_store_delays_the_proof(control: bool) -> None:
    """Three backends first start on a store that takes 2 s over each answer. In the control it is prompt."""
    service = Service()
    fleet = Fleet(on_service=True)
    fleet.balancer(listen=PUBLIC).start()
    service.hold = lambda *_: time.sleep(0 if control else 2)
    backends = [fleet.backend(program=HOMING).start() for _ in range(3)]
    app = upload(fleet, "ann", "parcel", 5000)

    def proven() -> float:
        return sum(it.metric("homing_photo_store_ready") for it in backends)

    expect(until(proven, 44), "no backend is proven after 22 answers in a row")
    need(have_receipts([app], 120), "no receipt")


@case()
def backend_is_slow_to_be_ready(control: bool) -> None:
    """A backend joins a fleet whose store takes 1 s over each answer. In the control it is prompt."""
    service = Service()
    fleet = running_fleet()
    service.hold = lambda *_: time.sleep(0 if control else 1)
    newcomer = fleet.backend(program=HOMING).start()
    is_proven = until(lambda: newcomer.metric("homing_photo_store_ready"), 18)
    expect(is_proven, "the newcomer is not proven after 18 answers in a row")


@case()
def service_begins_to_overwrite(control: bool) -> None:
    """With no outage, the service has ignored create-if-absent for 3 s. In the control it keeps to it."""
    service = Service()
    fleet = running_fleet()
    give_a_receipt(fleet)
    service.refuses_overwrites = control
    time.sleep(3)
    expect_no_second_receipt(fleet)


@case()
def service_overwrites_without_warning(control: bool) -> None:
    """The service ignores create-if-absent from a photo's own request on. In the control it keeps to it."""
    service = Service()
    fleet = running_fleet()
    give_a_receipt(fleet)

    def route(key: str) -> Objects:
        service.refuses_overwrites &= control or not is_photo(key)
        return service.objects

    service.route = route
    expect_no_second_receipt(fleet)


@case()
def service_overwrites_a_racer(control: bool) -> None:
    """Two backends write one delivery, and the service ignores create-if-absent for the later. In the control it does not."""
    service = Service()
    is_held, may_land = threading.Event(), threading.Event()

    def delay(request: Request) -> None:
        if is_photo(request.path) and request.headers["content-length"] == "5000":
            is_held.set()
            may_land.wait()

    before_writes(service, delay)
    fleet = running_fleet(2)
    rival = upload(fleet, "ann", "parcel", 5000)
    need(is_held.wait(30), "no photo is written")
    # It finishes the photo in flight, and new phones go to the other.
    busy = max(fleet.backends, key=lambda it: it.metric("homing_sessions "))
    busy.signal(signal.SIGTERM)
    need(until(lambda: "draining" in busy.process.log(), 30), "there is no drain")
    app = upload(fleet, "ann", "parcel", 5001)
    need(until(lambda: app.child.poll() is not None, 30), "there is no answer")
    first = stored(service, fleet) or b""
    service.refuses_overwrites = control
    may_land.set()
    until(lambda: rival.child.poll() is not None, 20)
    receipts = [
        size for size, it in ((5000, rival), (5001, app)) if it.child.poll() == 0
    ]
    expect(len(receipts) < 2, "one delivery has receipts for two photos")
    expect(stored(service, fleet) == first, "a stored photo is replaced")
    expect(receipts == [len(first)], "the stored photo has no receipt")


@case()
def address_alternates_between_stores(control: bool) -> None:
    """The request that writes a photo reaches another bucket than those around it. In the control it does not."""
    service = Service()
    fleet, other = running_fleet(), service.objects if control else {}
    give_a_receipt(fleet)
    service.route = lambda key: other if is_photo(key) else service.objects
    expect_no_second_receipt(fleet)


def back_up(service: Service) -> Objects:
    with service.lock:
        return dict(service.objects)


@case()
def copied_anchor_gives_false_receipts(control: bool) -> None:
    """Every request but those for the label reaches a backup that is one receipt old. In the control none does."""
    service, fleet = Service(), running_fleet()
    need(have_receipts([upload(fleet, "bob", "parcel", 5000)], 30), "no receipt")
    backup = service.objects if control else back_up(service)
    give_a_receipt(fleet)
    service.route = lambda key: service.objects if key == LABEL else backup
    expect_no_second_receipt(fleet)


@case()
def backup_lacks_another_backends_receipt(control: bool) -> None:
    """An idle backend's requests reach a backup that lacks another's later receipt. In the control none does."""
    service, fleet = Service(), running_fleet()
    [idle] = fleet.backends
    giver = fleet.backend(program=HOMING).start()
    wait_for_store(giver)
    # New phones pass over the one that is silent.
    idle.signal(signal.SIGSTOP)
    time.sleep(2)
    backup = service.objects if control else back_up(service)
    give_a_receipt(fleet)
    giver.process.kill()
    service.route = lambda _: backup
    idle.signal(signal.SIGCONT)
    expect_no_second_receipt(fleet)


@case()
def restore_under_way_gives_receipts(control: bool) -> None:
    """A copy that keeps write times has brought all but the photos. In the control it has given them new times."""
    service = Service()
    fleet = running_fleet()
    give_a_receipt(fleet)
    time.sleep(1)
    with service.lock:
        service.objects = {
            key: (body, time.time() if control else at)
            for key, (body, at) in service.objects.items()
            if not is_photo(key)
        }
    time.sleep(5)
    expect_no_second_receipt(fleet)


@case()
def create_dates_a_copy_too_late(control: bool) -> None:
    """Backends take a restored copy before the operator has asked what it lacks. In the control they are stopped."""
    service, fleet = Service(), running_fleet()
    give_a_receipt(fleet)
    backup = back_up(service)
    need(have_receipts([upload(fleet, "bob", "parcel", 5000)], 30), "no receipt")
    if control:
        drain(*fleet.backends)
    service.objects = copy_of(backup)
    fleet.homing("photos", "create")
    is_used = control or have_receipts([upload(fleet, "cat", "parcel", 5000)], 60)
    need(is_used, "the copy is not used")
    found = set(findings(fleet)) - {"cleared cat"}
    expect(found == {"missing bob"}, "the loss is misstated")


@case()
def create_accepts_half_a_copy(control: bool) -> None:
    """`homing photos create` is run on a copy that has yet to get a photo. In the control it has it."""
    service, fleet = Service(), running_fleet()
    give_a_receipt(fleet)
    drain(*fleet.backends)
    # The label's time has whole seconds.
    time.sleep(1)
    service.objects = {
        key: (body, time.time())
        for key, (body, _) in back_up(service).items()
        if control or not is_photo(key)
    }
    fleet.homing("photos", "create")
    wait_for_store(fleet.backends[0].start())
    expect_no_second_receipt(fleet)


@case()
def photo_needs_room_twice(control: bool) -> None:
    """A bucket has room for 3 MB, and a photo has 2 MB. In the control it has room for 5 MB."""

    class Small(Request):
        def act(self, objects: Objects, key: str, body: bytes) -> Answer:
            answer = super().act(objects, key, body)
            used = sum(len(it[0]) for it in objects.values())
            if used <= (5_000_000 if control else 3_000_000):
                return answer
            del objects[key]
            return 507, b"<Error><Code>StorageFull</Code></Error>"

    Service().RequestHandlerClass = Small
    app = upload(running_fleet(), "ann", "parcel", 2_000_000)
    expect(have_receipts([app], 20), "a photo that fits gets no receipt in 20 s")


@case()
def slow_store_node_keeps_phones(control: bool) -> None:
    """One backend's node of the store takes 3 s over each answer, and another's is prompt. In the control both are."""
    is_slow = threading.Event()

    class Node(Request):
        def answer(self, status: int, body: bytes, written: float, tag: str) -> None:
            if is_slow.is_set() and self.headers["host"].startswith("localhost"):
                time.sleep(0 if control else 3)
            super().answer(status, body, written, tag)

    Service().RequestHandlerClass = Node
    fleet = Fleet(
        endpoints=[f"http://{it}:{PORT}" for it in ("127.0.0.1", "localhost")]
    )
    endpoint = f'courier.s3.endpoint="http://localhost:{PORT}"'
    wait_for_store(*fleet.start(1, 1, PUBLIC, HOMING, [endpoint]).backends)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping", seconds=60)
    wait_for_store(fleet.backend(program=HOMING).start())
    is_slow.set()
    is_stored = app.does("upload parcel", 35)
    expect(is_stored, "its phone has no receipt in 35 s, beside a prompt backend")


def lose_three_reads_of_the_label(control: bool, after_the_write: bool) -> None:
    service, fleet = Service(), running_fleet()
    give_a_receipt(fleet)
    lost: list[str] = []

    def hold(method: str, key: str) -> None:
        is_due = not after_the_write or any(
            is_photo(it, "bob") for it in back_up(service)
        )
        if method == "GET" and key == LABEL and len(lost) < 3 and is_due:
            lost.append(key)
            time.sleep(0 if control else 600)

    service.hold = hold
    need(after_the_write or until(lambda: lost, 30), "the label is not read")
    apps = [upload(fleet, "bob", "parcel", 5000)]
    need(until(lambda: lost, 30), "the label is not read")
    end = time.monotonic() + 25
    while not have_receipts(apps[:1], 1):
        expect(time.monotonic() < end, "a stored photo has no receipt in 25 s")
        apps.append(upload(fleet, f"driver{len(apps)}", "parcel", 5000))
    until(lambda: control or len(lost) == 3, 30)
    apps.append(upload(fleet, "cat", "parcel", 5000))
    expect(have_receipts(apps, 30), "the photos that came meanwhile have no receipt")


@case()
def one_lost_request_holds_every_receipt(control: bool) -> None:
    """Once a photo is stored, a read of the label is never answered, nor are two repeats of it, while photos keep coming. In the control it is."""
    lose_three_reads_of_the_label(control, after_the_write=True)


@case()
def lost_check_holds_a_photo(control: bool) -> None:
    """Before a photo's write, reads of the label are lost three times. In the control they are answered."""
    lose_three_reads_of_the_label(control, after_the_write=False)


@case()
def anchor_renewal_holds_every_receipt(control: bool) -> None:
    """Among 32 photos, one's write fails, and its second try is never answered. In the control it is."""
    tries: list[str] = []
    is_lost = threading.Event()

    class Faulty(Request):
        def act(self, objects: Objects, key: str, body: bytes) -> Answer:
            if self.command == "PUT" and is_photo(key, "driver0"):
                tries.append(key)
            if tries == [key]:
                return 500, b"<Error><Code>InternalError</Code></Error>"
            return super().act(objects, key, body)

    def hold(method: str, key: str) -> None:
        if method == "PUT" and key in tries[1:2]:
            is_lost.set()
            time.sleep(0 if control else 600)

    service = Service()
    service.RequestHandlerClass, service.hold = Faulty, hold
    fleet = running_fleet()
    apps = [upload(fleet, f"driver{n}", "parcel", 100) for n in range(32)]
    need(is_lost.wait(60), "the write is not tried again")
    apps.append(upload(fleet, "bob", "parcel", 5000))
    expect(have_receipts(apps, 20), "a photo has no receipt in 20 s")
    expect(len(set(tries)) == len(tries), "a key is written twice")


@case()
def versioned_bucket_slows_with_every_photo(control: bool) -> None:
    """A backend stores 100 photos, and a bucket that keeps versions would keep all that it deletes. The control stores 20."""
    service, fleet = Service(), running_fleet()
    requests: list[str] = []
    marks: list[str] = []

    def count(method: str, key: str) -> None:
        # These three go by the clock, and not by the photos.
        if key.startswith("v2/marks/"):
            marks.append(method)
        elif key not in ("", LABEL) and "/.trials/" not in key:
            requests.append(method)

    began, listings = time.monotonic(), len(service.listed)
    service.hold, turns = count, 2 if control else 10
    for turn in range(turns):
        apps = [upload(fleet, f"driver{n}", f"parcel{turn}", 100) for n in range(10)]
        need(have_receipts(apps, 60), "no receipt")
    needed = sorted(["PUT", "HEAD"] * 10 * turns)
    expect(sorted(requests) == needed, "a receipt takes more than one write")
    most = 2 + 4 * (time.monotonic() - began)
    expect(marks.count("PUT") <= most, "marks go by the photos")
    # Each listing walks every deleted mark, so only the rare sweep may make one.
    listed = [prefix for prefix, _ in service.listed[listings:]]
    expect({*listed} <= {"v2/marks/"}, f"{listed} were listed")
    sweeps = 2 + marks.count("PUT") // 64
    expect(len(listed) <= sweeps, f"the marks were listed {len(listed)} times")


def copy_of(objects: Objects) -> Objects:
    """What a new bucket holds once a tool has filled it."""
    # The label's time has whole seconds.
    time.sleep(1)
    return {key: (body, time.time()) for key, (body, _) in objects.items()}


def is_refusing(backend: Node) -> bool:
    return "the store is a copy" in backend.process.log()


def accepted_behind_a_backends_back(service: Service, control: bool) -> Fleet:
    """The store goes back and is accepted, while the second backend is paused and the first is down. Only the first comes back."""
    fleet = running_fleet(2)
    first, second = fleet.backends
    backup = back_up(service)
    need(have_receipts([upload(fleet, "bob", "parcel", 5000)], 30), "no receipt")
    drain(first)
    service.objects = copy_of(backup)
    need(until(lambda: is_refusing(second), 30), "the older store is not refused")
    if not control:
        second.signal(signal.SIGSTOP)
    fleet.homing("photos", "create")
    wait_for_store(first.start())
    return fleet


def expect_the_loss_to_be_named(fleet: Fleet) -> None:
    fleet.backends[1].signal(signal.SIGCONT)
    expect_no_second_receipt(fleet)
    fleet.homing("photos", "create")
    expect("missing ann" in findings(fleet), "the second loss is not named")
    app = upload(fleet, "cat", "parcel", 5000)
    expect(have_receipts([app], 60), "an accepted store gives no receipt")


@case()
def missed_acceptance_serves_a_later_copy(control: bool) -> None:
    """A backend is paused during `create`, and returns while a later copy lacks a photo. In the control it is not paused."""
    service = Service()
    fleet = accepted_behind_a_backends_back(service, control)
    give_a_receipt(fleet)
    copy = copy_of(back_up(service))
    service.objects = {key: it for key, it in copy.items() if not is_photo(key)}
    [first, _] = fleet.backends
    expect(until(lambda: is_refusing(first), 60), "the copy is not noticed")
    expect_the_loss_to_be_named(fleet)


@case()
def missed_acceptance_excuses_a_later_loss(control: bool) -> None:
    """A backend is paused during `create`, and returns once the same store has gone back again. In the control it is not paused."""
    service = Service()
    fleet = accepted_behind_a_backends_back(service, control)
    backup = back_up(service)
    give_a_receipt(fleet)
    service.objects = backup
    expect_the_loss_to_be_named(fleet)


@case()
def half_copy_takes_over_between_looks(control: bool) -> None:
    """The address turns to a copy that has the label but no photo, just after a backend has read the label. In the control the copy has the photo."""
    service, fleet = Service(), running_fleet()
    give_a_receipt(fleet)
    is_switched = threading.Event()

    def hold(method: str, key: str) -> None:
        if key == LABEL and not is_switched.is_set():
            with service.lock:
                service.objects = {
                    key: (body, at + 10)
                    for key, (body, at) in service.objects.items()
                    if control or not is_photo(key)
                }
            is_switched.set()

    service.hold = hold
    need(is_switched.wait(30), "the label is not read")
    expect_no_second_receipt(fleet)
