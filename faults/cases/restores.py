"""A second photo comes for a delivery while its store is being restored under a running backend."""

import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

from faults.cases.buckets import (
    back_up,
    give_a_receipt,
    is_photo,
    is_refusing,
    last_sent,
    running_fleet,
    stored,
)
from faults.cases.store import upload, wait_for_store
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.network import drop
from rig.process import HOMING, Process
from rig.service import Answer, Objects, Request, Service


def send_a_rival(
    service: Service, fleet: Fleet, other: Objects, is_due: Callable[[str], bool]
) -> Process:
    """The address turns to `other` just before the first request whose key `is_due`."""

    def route(key: str) -> Objects:
        if is_due(key):
            service.objects = other
        return service.objects

    def is_dealt_with() -> bool:
        is_ready = fleet.backends[0].metric("homing_photo_store_ready")
        return rival.child.poll() is not None or not is_ready

    service.route = route
    rival = upload(fleet, "ann", "parcel", 5000)
    need(until(lambda: service.objects is other, 60), "the rival is not written")
    need(until(is_dealt_with, 60), "the other store is not noticed")
    time.sleep(1)
    return rival


def copy_what_is_missing(service: Service, backup: Objects) -> None:
    with service.lock:
        for key, (body, _) in backup.items():
            service.objects.setdefault(key, (body, time.time()))


def import_the_photo(fleet: Fleet, photo: bytes) -> None:
    file = Path("damaged/v1/photos/ann/parcel")
    file.parent.mkdir(parents=True)
    file.write_bytes(photo)
    fleet.homing("photos", "create")
    imported = fleet.homing("photos", "import", "damaged", check=False)
    expect(imported.returncode == 0, "the photo with the receipt is not imported")


def expect_the_first_photo_to_stand(
    service: Service, fleet: Fleet, rival: Process, first: bytes
) -> None:
    fleet.homing("photos", "create")
    need(until(lambda: rival.child.poll() is not None, 90), "there is no answer")
    expect(rival.child.poll() != 0, "one delivery has receipts for two photos")
    need("different photo" in rival.log(), "the rival fails for another reason")
    expect(stored(service, fleet) == first, "a stored photo is replaced")


@case()
def rival_slips_into_restored_bucket(control: bool) -> None:
    """The rival meets an empty bucket, which a tool then fills with the keys that it lacks. In the control it meets the store."""
    service, fleet = Service(), running_fleet()
    give_a_receipt(fleet)
    backup, first = back_up(service), last_sent()
    other = service.objects if control else {}
    rival = send_a_rival(service, fleet, other, is_photo)
    copy_what_is_missing(service, backup)
    expect_the_first_photo_to_stand(service, fleet, rival, first)


def restore_and_import(control: bool, later_by: float) -> None:
    """The backup is older than the receipt, and its write times are `later_by` seconds than the store's."""
    service, fleet = Service(refuses_overwrites=False), running_fleet()
    older = {k: (body, at + later_by) for k, (body, at) in back_up(service).items()}
    give_a_receipt(fleet)
    first = last_sent()
    other = service.objects if control else older
    rival = send_a_rival(service, fleet, other, is_photo)
    import_the_photo(fleet, first)
    expect_the_first_photo_to_stand(service, fleet, rival, first)


@case()
def rival_comes_before_an_import(control: bool) -> None:
    """The rival meets the copy of an older backup, before the first photo is imported. In the control it meets the store."""
    restore_and_import(control, later_by=10)


@case()
def rival_slips_into_a_snapshot(control: bool) -> None:
    """The rival meets an older state with the same label, before the first photo is imported. In the control it meets the store."""
    restore_and_import(control, later_by=0)


@case()
def unheard_receipt_lets_a_rival_in(control: bool) -> None:
    """A backend is paused in a rival's write while another gives a receipt. The store is rolled back, and the write goes on with no news of that receipt. In the control the store stays."""
    service, fleet = Service(refuses_overwrites=False), running_fleet(2)
    is_held, may_go_on = threading.Event(), threading.Event()

    def hold(_: str, key: str) -> None:
        if is_photo(key) and not is_held.is_set():
            is_held.set()
            may_go_on.wait()

    service.hold = hold
    rival = upload(fleet, "ann", "parcel", 5000)
    need(is_held.wait(60), "the rival is not written")
    busy = max(fleet.backends, key=lambda it: it.metric("homing_sessions "))
    # It would send its photo to the other backend.
    rival.kill()
    busy.signal(signal.SIGSTOP)
    drop(f"meta l4proto udp ip daddr {busy.ip}")
    # New phones pass over a backend that has been silent for this long.
    time.sleep(2)
    may_go_on.set()
    snapshot = service.objects if control else back_up(service)
    give_a_receipt(fleet)
    first = last_sent()
    service.objects = snapshot
    busy.signal(signal.SIGCONT)
    until(lambda: not any(map(is_photo, back_up(service))) or control, 30)
    import_the_photo(fleet, first)
    expect(stored(service, fleet) == first, "a stored photo is replaced")


def with_clock(ahead: float) -> type[Request]:
    """A service that dates what it writes by a clock that is this many seconds ahead."""

    class Skewed(Request):
        def act(self, objects: Objects, key: str, body: bytes) -> Answer:
            answer = super().act(objects, key, body)
            if self.command == "PUT" and answer[0] == 200:
                objects[key] = objects[key][0], time.time() + ahead
            return answer

    return Skewed


@case()
def fast_copy_excuses_later_receipts(control: bool) -> None:
    """A copy whose clock is an hour ahead is accepted, then the old store is again, and the fleet moves to the copy after one more receipt. In the control its clock is right."""
    service = Service()
    fleet = running_fleet()
    [backend], old = fleet.backends, service.objects
    backend.process.kill()
    with service.lock:
        new = service.objects = {key: (it[0], it[1] + 1) for key, it in old.items()}
    service.RequestHandlerClass = with_clock(0 if control else 3600)
    fleet.homing("photos", "create")
    service.objects, service.RequestHandlerClass = old, Request
    fleet.homing("photos", "create")
    wait_for_store(backend.start())
    give_a_receipt(fleet)
    backend.process.kill()
    service.objects = new
    backend.start()
    rival = upload(fleet, "ann", "parcel", 5000)
    until(lambda: is_refusing(backend) or rival.child.poll() is not None, 60)
    expect(rival.child.poll() != 0, "one delivery has receipts for two photos")
    expect(is_refusing(backend), "the copy is not refused")


@case(tries=3)
def unheard_step_stops_a_restored_fleet(control: bool) -> None:
    """A backend dies between a write and its commit, and returns after a restore. The store's clock is an hour behind, and in the control it is right."""
    service, has_written = Service(), threading.Event()
    service.RequestHandlerClass = with_clock(0 if control else -3600)
    fleet = Fleet(on_service=True)
    backup = dict(service.objects)
    [away] = fleet.start(1, 1, PUBLIC, HOMING).backends
    wait_for_store(away)
    give_a_receipt(fleet)

    def hold(method: str, key: str) -> None:
        if method == "PUT" and is_photo(key, "bob"):
            has_written.set()
            time.sleep(600)

    service.hold = hold
    app = upload(fleet, "bob", "parcel", 5000)
    need(has_written.wait(30), "no photo is written")
    app.kill()
    away.process.kill()
    service.objects, service.hold = backup, lambda *_: None
    other = fleet.backend(program=HOMING).start()
    fleet.homing("photos", "create")
    wait_for_store(other)
    away.start()
    is_used = until(lambda: away.metric("homing_photo_store_ready"), 20)
    expect(is_used, "the accepted store is refused")
