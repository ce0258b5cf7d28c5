"""Buckets whose service is slow, is half restored, or stops keeping its word."""

import re
import signal
import threading
import time
from collections import Counter
from datetime import datetime

from faults.cases.store import have_receipts, upload, wait_for_store
from rig.bucket import PORT
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, Node, drain
from rig.process import HOMING, Probe, sh
from rig.service import Answer, Objects, Request, Service

PHOTO = "v1/photos/ann/parcel"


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
    """Two backends in turn die while claiming different photos, and both claims land late. In the control none dies."""
    service = Service(refuses_overwrites=False)
    fleet = running_fleet()
    [backend] = fleet.backends
    claimed = threading.Event()
    late: Objects = {}

    def hold(method: str, key: str) -> None:
        if method == "PUT" and "/claims/" in key and service.objects[key][0]:
            with service.lock:
                late[key] = service.objects.pop(key)
            claimed.set()
            time.sleep(600)

    service.hold = hold
    for _ in range(0 if control else 2):
        claimed.clear()
        app = upload(fleet, "ann", "parcel", 5000)
        need(claimed.wait(30), "no photo is claimed")
        app.kill()
        backend.process.kill()
        wait_for_store(backend.start())
    service.hold = lambda *_: None
    with service.lock:
        service.objects |= late
    app = upload(fleet, "ann", "parcel", 5000)
    is_answered = until(lambda: app.child.poll() is not None, 30)
    expect(is_answered and PHOTO in service.objects, "the delivery stays blocked")


@case()
def error_page_gives_false_receipts(control: bool) -> None:
    """Just before a claim is copied into place, a front answers 200 with a page for 4 s. In the control it says 502."""
    service, is_away = Service(refuses_overwrites=False), threading.Event()
    fleet = running_fleet()

    def hold(method: str, key: str) -> None:
        if method == "GET" and key == PHOTO and not is_away.is_set():
            service.page = 502 if control else 200
            is_away.set()

    service.hold = hold
    apps = [upload(fleet, "ann", "parcel", 5000)]
    need(is_away.wait(30), "the photo is never looked for")
    apps.append(upload(fleet, "bob", "parcel", 5000))
    time.sleep(4)
    answered = [it.child.poll() for it in apps]
    expect(answered == [None, None], "a front's page gives a receipt or a conflict")
    service.page = None
    expect(have_receipts(apps, 60), "photos do not go on after the page has gone")
    expect(PHOTO in service.objects, "a receipt has no photo")


@case()
def slow_store_takes_few_photos(control: bool) -> None:
    """A slow photo sets off a trial write, which the store is slower still to answer. In the control it is prompt."""
    service, is_tried = Service(), threading.Event()
    fleet = running_fleet()

    def hold(method: str, key: str) -> None:
        size = len(service.objects.get(key, (b"",))[0])
        if method == "PUT" and key == PHOTO:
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
        service.refuses_overwrites &= control or key != PHOTO
        return service.objects

    service.route = route
    expect_no_second_receipt(fleet)


def delay_the_first_write(service: Service) -> tuple[threading.Event, threading.Event]:
    """One event says that a photo's write is held up on its way, and the other lets it land."""
    is_held, may_land = threading.Event(), threading.Event()

    class Late(Request):
        def serve(self) -> None:
            if self.path.endswith(PHOTO) and not is_held.is_set():
                is_held.set()
                may_land.wait()
            super().serve()

        do_PUT = serve

    service.RequestHandlerClass = Late
    return is_held, may_land


@case()
def service_overwrites_a_racer(control: bool) -> None:
    """Two backends write one delivery, and the service ignores create-if-absent for the later. In the control it does not."""
    service = Service()
    is_held, may_land = delay_the_first_write(service)
    fleet = running_fleet(2)
    rival = upload(fleet, "ann", "parcel", 5000)
    need(is_held.wait(30), "no photo is written")
    # It finishes the photo in flight, and new phones go to the other.
    busy = max(fleet.backends, key=lambda it: it.metric("homing_sessions "))
    busy.signal(signal.SIGTERM)
    need(until(lambda: "draining" in busy.process.log(), 30), "there is no drain")
    app = upload(fleet, "ann", "parcel", 5001)
    need(until(lambda: app.child.poll() is not None, 30), "there is no answer")
    stored = service.objects[PHOTO][0]
    service.refuses_overwrites = control
    may_land.set()
    until(lambda: rival.child.poll() is not None, 20)
    receipts = [
        size for size, it in ((5000, rival), (5001, app)) if it.child.poll() == 0
    ]
    expect(len(receipts) < 2, "one delivery has receipts for two photos")
    expect(service.objects[PHOTO][0] == stored, "a stored photo is replaced")
    expect(receipts == [len(stored)], "the stored photo has no receipt")


@case()
def service_overwrites_an_old_racer(control: bool) -> None:
    """A rival is stored with no claim, as by release 0.2, and the service ignores create-if-absent for a write that was on its way. In the control it does not."""
    service = Service()
    is_held, may_land = delay_the_first_write(service)
    app = upload(running_fleet(), "ann", "parcel", 5000)
    need(is_held.wait(30), "no photo is written")
    # That release gives its receipt once this one write is confirmed.
    with service.lock:
        service.objects[PHOTO] = b"rival", time.time()
        service.refuses_overwrites = control
    may_land.set()
    need(until(lambda: app.child.poll() is not None, 60), "there is no answer")
    expect(app.child.poll() != 0, "one delivery has receipts for two photos")
    expect(service.objects[PHOTO][0] == b"rival", "a stored photo is replaced")


@case()
def address_alternates_between_stores(control: bool) -> None:
    """The request that writes a photo reaches another bucket than those around it. In the control it does not."""
    service = Service()
    fleet, other = running_fleet(), service.objects if control else {}
    give_a_receipt(fleet)
    service.route = lambda key: other if key == PHOTO else service.objects
    expect_no_second_receipt(fleet)


def is_step(key: str) -> bool:
    return bool(re.fullmatch(r"v1/checks/\w+/\d{16}", key))


def back_up(service: Service) -> Objects:
    with service.lock:
        return dict(service.objects)


@case()
def copied_anchor_gives_false_receipts(control: bool) -> None:
    """Every request but those for steps reaches a backup that is one receipt old. In the control none does."""
    service, fleet = Service(), running_fleet()
    need(have_receipts([upload(fleet, "bob", "parcel", 5000)], 30), "no receipt")
    backup = service.objects if control else back_up(service)
    give_a_receipt(fleet)
    service.route = lambda key: service.objects if is_step(key) else backup
    expect_no_second_receipt(fleet)


@case()
def backup_lacks_another_backends_receipt(control: bool) -> None:
    """An idle backend's requests reach a backup, but for its reads of the step of another's later receipt. In the control none does."""
    service, fleet = Service(), running_fleet()
    [idle] = fleet.backends
    giver = fleet.backend(program=HOMING).start()
    wait_for_store(giver)
    # Both have posted their steps by then, and new phones pass over the one that is silent.
    time.sleep(3)
    idle.signal(signal.SIGSTOP)
    time.sleep(2)
    backup = service.objects if control else back_up(service)
    give_a_receipt(fleet)
    giver.process.kill()
    later = {key for key in back_up(service) if is_step(key) and key not in backup}
    service.route = lambda key: service.objects if key in later else backup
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
            if key != PHOTO
        }
    time.sleep(5)
    expect_no_second_receipt(fleet)


@case()
def create_dates_a_copy_too_late(control: bool) -> None:
    """Backends take a restored copy while `homing photos create` is slow to end. In the control they are stopped."""
    service, fleet = Service(), running_fleet()
    give_a_receipt(fleet)
    backup, taken = back_up(service), time.time()
    time.sleep(2)
    need(have_receipts([upload(fleet, "bob", "parcel", 5000)], 30), "no receipt")
    if control:
        drain(*fleet.backends)
    service.objects = dict(backup)

    def is_used() -> bool:
        new = back_up(service).keys() - backup.keys()
        return any(is_step(key) and "/operator/" not in key for key in new)

    def hold(method: str, key: str) -> None:
        if method == "PUT" and re.fullmatch(r"v1/checks/operator/\d+", key):
            until(lambda: control or is_used(), 10)

    service.hold = hold
    said = fleet.homing("photos", "create").stdout.partition("used it at ")[2][:20]
    date = datetime.fromisoformat(said).timestamp()
    expect(date <= taken, "the copy is dated after its backup")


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
        if control or key != PHOTO
    }
    fleet.homing("photos", "create")
    wait_for_store(fleet.backends[0].start())
    expect_no_second_receipt(fleet)


@case()
def old_hidden_photo_is_not_listed(control: bool) -> None:
    """MinIO has a photo of the driver `bob__XLDIR__` as release 0.2 left it, with no pointer or twin. In the control it has both."""
    fleet = Fleet(on_minio=True).start(1, 1, PUBLIC, HOMING)
    driver = "bob__XLDIR__"
    need(have_receipts([upload(fleet, driver, "parcel", 5000)], 60), "no receipt")
    if not control:
        sh("cd minio/photos/v1; rm -r hidden twins")
    listed = fleet.homing("photos", "list", "--driver", driver).stdout
    need("parcel" in listed, "the driver's own listing lacks the photo")
    expect(driver in fleet.homing("photos", "list").stdout, "a photo is not listed")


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
    fleet = Fleet(on_service=True)
    endpoint = f'courier.s3.endpoint="http://localhost:{PORT}"'
    wait_for_store(*fleet.start(1, 1, PUBLIC, HOMING, [endpoint]).backends)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping", seconds=60)
    wait_for_store(fleet.backend(program=HOMING).start())
    is_slow.set()
    is_stored = app.does("upload parcel", 35)
    expect(is_stored, "its phone has no receipt in 35 s, beside a prompt backend")


def lose_three_reads_of_steps(control: bool, after_the_write: bool) -> None:
    service, fleet = Service(), running_fleet()
    give_a_receipt(fleet)
    lost: list[str] = []

    def hold(method: str, key: str) -> None:
        is_written = "v1/photos/bob/parcel" in service.objects
        is_due = not after_the_write or (is_written and lost[:1] in ([], [key]))
        if method == "GET" and is_step(key) and len(lost) < 3 and is_due:
            lost.append(key)
            time.sleep(0 if control else 600)

    service.hold = hold
    apps = [upload(fleet, "bob", "parcel", 5000)]
    need(until(lambda: lost, 30), "no step is read")
    end = time.monotonic() + 25
    while not have_receipts(apps[:1], 1):
        expect(time.monotonic() < end, "a stored photo has no receipt in 25 s")
        apps.append(upload(fleet, f"driver{len(apps)}", "parcel", 5000))
    expect(have_receipts(apps, 30), "the photos that came meanwhile have no receipt")


@case()
def one_lost_request_holds_every_receipt(control: bool) -> None:
    """Once a photo is stored, a read of a step is never answered, nor are two repeats of it, while photos keep coming. In the control it is."""
    lose_three_reads_of_steps(control, after_the_write=True)


@case()
def lost_check_holds_a_photo(control: bool) -> None:
    """The reads of steps that come before photos' writes are lost three times. In the control they are answered."""
    lose_three_reads_of_steps(control, after_the_write=False)


@case()
def anchor_renewal_holds_every_receipt(control: bool) -> None:
    """The copy that makes an anchor finds its step gone, and the second try is never answered. In the control it is."""
    service, fleet = Service(), running_fleet()
    give_a_receipt(fleet)
    tries: list[str] = []
    is_lost = threading.Event()

    def route(key: str) -> Objects:
        if "/anchor-" in key and key not in service.objects and key not in tries:
            tries.append(key)
        return {} if tries[:1] == [key] else service.objects

    def hold(method: str, key: str) -> None:
        if method == "PUT" and key in tries[1:2]:
            is_lost.set()
            time.sleep(0 if control else 600)

    service.route, service.hold = route, hold
    apps = [upload(fleet, f"driver{n}", "parcel", 100) for n in range(32)]
    need(is_lost.wait(60), "no anchor is made")
    apps.append(upload(fleet, "bob", "parcel", 5000))
    expect(have_receipts(apps, 20), "a photo has no receipt in 20 s")


@case()
def versioned_bucket_slows_with_every_photo(control: bool) -> None:
    """A backend stores 100 photos, and a bucket that keeps versions would list every copy that it has deleted. The control stores 20."""
    service, fleet = Service(), running_fleet()
    copies = Counter[str]()

    def count(method: str, key: str) -> None:
        if method == "PUT" and "/copy-" in key:
            with service.lock:
                copies[key.rpartition("/")[0]] += 1

    def anchors() -> int:
        with service.lock:
            return sum("/anchor-" in key or "/copy-" in key for key in service.objects)

    service.hold = count
    for turn in range(2 if control else 10):
        apps = [upload(fleet, f"driver{n}", f"parcel{turn}", 100) for n in range(10)]
        need(have_receipts(apps, 60), "no receipt")
    expect(max(copies.values()) <= 50, "one listing walks the copies of over 50 photos")
    expect(until(lambda: not anchors(), 30), "old anchors are left behind")

    def has_skipped_old_steps() -> bool:
        return any(re.search(r"checks/\w+/\d{16}$", it[1]) for it in service.listed)

    # Steps are removed about 12 s after their receipts, and the first removal lists them all.
    time.sleep(5)
    give_a_receipt(fleet)
    expect(until(has_skipped_old_steps, 60), "each removal walks every earlier step")


def copy_of(service: Service) -> Objects:
    """What a new bucket holds once a tool has filled it."""
    # The label's time has whole seconds.
    time.sleep(1)
    return {key: (body, time.time()) for key, (body, _) in back_up(service).items()}


def is_refusing(backend: Node) -> bool:
    return "it lacks photos" in backend.process.log()


def accepted_behind_a_backends_back(service: Service, control: bool) -> Fleet:
    """The store goes back and is accepted, while the second backend is paused and the first is down. Only the first comes back."""
    fleet = running_fleet(2)
    first, second = fleet.backends
    backup = back_up(service)
    need(have_receipts([upload(fleet, "bob", "parcel", 5000)], 30), "no receipt")
    drain(first)
    service.objects = backup
    need(until(lambda: is_refusing(second), 30), "the older store is not refused")
    if not control:
        second.signal(signal.SIGSTOP)
    fleet.homing("photos", "create")
    wait_for_store(first.start())
    return fleet


def expect_a_wait_for_the_operator(fleet: Fleet) -> None:
    first, second = fleet.backends
    expect(until(lambda: is_refusing(first), 60), "the second loss is not noticed")
    second.signal(signal.SIGCONT)
    expect_no_second_receipt(fleet)
    fleet.homing("photos", "create")
    app = upload(fleet, "cat", "parcel", 5000)
    expect(have_receipts([app], 60), "an accepted store gives no receipt")


@case()
def missed_acceptance_serves_a_later_copy(control: bool) -> None:
    """A backend is paused during `create`, and returns while a later copy lacks a photo. In the control it is not paused."""
    service = Service()
    fleet = accepted_behind_a_backends_back(service, control)
    give_a_receipt(fleet)
    service.objects = {k: v for k, v in copy_of(service).items() if k != PHOTO}
    expect_a_wait_for_the_operator(fleet)


@case()
def missed_acceptance_excuses_a_later_loss(control: bool) -> None:
    """A backend is paused during `create`, and returns once the same store has gone back again. In the control it is not paused."""
    service = Service()
    fleet = accepted_behind_a_backends_back(service, control)
    backup = back_up(service)
    give_a_receipt(fleet)
    service.objects = backup
    expect_a_wait_for_the_operator(fleet)


@case()
def upgrade_refuses_a_restored_store(control: bool) -> None:
    """A whole copy is accepted as release 0.2 does it, by a number that names no store. In the control this release accepts it."""
    service, fleet = Service(), running_fleet()
    [backend] = fleet.backends
    give_a_receipt(fleet)
    drain(backend)
    copy = copy_of(service)
    service.objects = dict(copy)
    fleet.homing("photos", "create")
    for key in back_up(service).keys() - copy.keys():
        if not (control or re.fullmatch(r"v1/checks/operator/\d+", key)):
            del service.objects[key]
    backend.start()

    def is_proven() -> float:
        return backend.metric("homing_photo_store_ready")

    need(until(lambda: is_proven() or is_refusing(backend), 60), "there is no verdict")
    expect(is_proven(), "the store that release 0.2 accepted is refused")


@case()
def half_copy_takes_over_between_looks(control: bool) -> None:
    """The address turns to a copy that has every step but no photo, just after a backend has read the label. In the control the copy has the photo."""
    service, fleet = Service(), running_fleet()
    give_a_receipt(fleet)
    is_switched = threading.Event()

    def hold(method: str, key: str) -> None:
        if key == "v1/label" and not is_switched.is_set():
            with service.lock:
                service.objects = {
                    key: (body, at + 10)
                    for key, (body, at) in service.objects.items()
                    if control or key != PHOTO
                }
            is_switched.set()

    service.hold = hold
    need(is_switched.wait(30), "the label is not read")
    expect_no_second_receipt(fleet)
