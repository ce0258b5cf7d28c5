"""A ledger that is away, wrong or restored, and the commands that erase, verify and recover."""

import json
import sqlite3
import threading
import time
from contextlib import closing
from pathlib import Path

from faults.cases.buckets import (
    back_up,
    copy_of,
    findings,
    give_a_receipt,
    is_photo,
    is_refusing,
    last_sent,
    running_fleet,
    stored,
)
from faults.cases.store import have_receipts, upload, wait_for_store
from faults.cases.upgrades import send
from rig import bucket, config, load
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain
from rig.postgres import Ledger
from rig.process import HOMING, Process, run
from rig.service import Answer, Objects, Request, Service


def ledger_of(fleet: Fleet) -> Ledger:
    assert fleet.ledger
    return fleet.ledger


def restore(of_bucket: bool, of_ledger: bool, control: bool) -> None:
    """Ann's photo is in the backups, and Bob's comes after them."""
    service, fleet = Service(), running_fleet()
    ledger = ledger_of(fleet)
    need("is stored" in send(fleet, "ann", "parcel", "a porch"), "no receipt")
    objects, rows = back_up(service), ledger.back_up()
    need("is stored" in send(fleet, "bob", "parcel", "a gate"), "no receipt")
    if of_bucket and not control:
        service.objects = copy_of(objects)
    if of_ledger and not control:
        # The oldest write gets the receipt back, and a bucket's times have whole seconds.
        time.sleep(1)
        ledger.restore(rows)
        # With no trace of Bob's photo, a rival's write would rightly take its place.
        rival = upload(fleet, "cat" if of_bucket else "bob", "parcel", 5000)
        expect(not have_receipts([rival], 5), "a restored ledger gives receipts")
        rival.kill()
    is_lost = of_bucket and not control
    lost = ["missing bob"] if is_lost and not of_ledger else []
    orphans = "unclaimed bob", "unclaimed cat", "cleared cat"
    said = [it for it in findings(fleet, "recover") if it not in orphans]
    expect(said == lost, f"the loss is misstated: {said}")
    wait_for_store(*fleet.backends)
    for driver in ["ann"] if is_lost and of_ledger else ["ann", "bob"]:
        rival_answer = send(fleet, driver, "parcel", "a shed")
        expect("different photo" in rival_answer, "a delivery takes a second photo")
    expect("is stored" in send(fleet, "bob", "parcel", "a gate"), "no second receipt")
    read = fleet.homing("photos", "read", "bob", "parcel").stdout
    expect(read == "a gate", "a repeat does not mend its photo")
    fleet.homing("photos", "verify")


@case()
def bucket_is_restored(control: bool) -> None:
    """The bucket goes back by one photo, under a running backend. In the control it stays."""
    restore(of_bucket=True, of_ledger=False, control=control)


@case()
def ledger_is_restored_under_a_backend(control: bool) -> None:
    """The ledger goes back by one receipt, under a running backend. In the control it stays."""
    restore(of_bucket=False, of_ledger=True, control=control)


@case()
def bucket_and_ledger_are_restored(control: bool) -> None:
    """Both go back by one photo, under a running backend. In the control they stay."""
    restore(of_bucket=True, of_ledger=True, control=control)


@case()
def ledger_is_restored_while_no_backend_runs(control: bool) -> None:
    """The only backend is killed, and the ledger goes back by one receipt. In the control it stays."""
    _, fleet = Service(), running_fleet()
    [backend], ledger = fleet.backends, ledger_of(fleet)
    rows = ledger.back_up()
    need("is stored" in send(fleet, "ann", "parcel", "a porch"), "no receipt")
    backend.kill()
    if not control:
        # The oldest write gets the receipt back, and a bucket's times have whole seconds.
        time.sleep(1)
        ledger.restore(rows)
    backend.start()
    rival = upload(fleet, "ann", "parcel", 5000)

    def is_noticed() -> bool:
        return "photos recover" in backend.process.log()

    until(lambda: is_noticed() or rival.child.poll() is not None, 60)
    expect(control != is_noticed(), "the restore is misjudged")
    fleet.homing("photos", "recover")
    expect(rival.child.wait(90) != 0, "one delivery has receipts for two photos")


@case()
def empty_ledger_meets_a_used_bucket(control: bool) -> None:
    """The only backend loses its state, and is given an empty database. In the control it keeps its ledger."""
    service, fleet = Service(), running_fleet()
    [backend] = fleet.backends
    give_a_receipt(fleet)
    first = last_sent()
    drain(backend)
    backend.lose_state()
    if not control:
        empty = Ledger().url()
        for settings in fleet.config, backend.config:
            config.put(settings, "courier.ledger", empty)
    backend.start()
    rival = upload(fleet, "ann", "parcel", 5000)
    if not control:
        is_told = until(lambda: "another ledger" in backend.process.log(), 30)
        expect(is_told, "the backend does not name the fault")
        for command in "check", "photos create":
            refusal = fleet.homing(*command.split(), check=False).stderr
            expect("photos recover" in refusal, f"{command} says: {refusal}")
        fleet.homing("photos", "recover")
    need(until(lambda: rival.child.poll() is not None, 90), "there is no answer")
    expect(rival.child.poll() != 0, "one delivery has receipts for two photos")
    expect(stored(service, fleet) == first, "a stored photo is replaced")


@case()
def empty_bucket_meets_a_used_ledger(control: bool) -> None:
    """The settings name an empty prefix, and then a copy that keeps its times. In the control they name the store."""
    service, fleet = Service(), running_fleet()
    give_a_receipt(fleet)
    place = f"--set=courier.photos=s3://photos/{'' if control else 'other'}"
    created = fleet.homing("photos", "create", place, check=False)
    expect(control == (created.returncode == 0), "an empty bucket is accepted")
    with service.lock:
        service.objects |= {f"other/{key}": it for key, it in service.objects.items()}
    checked = fleet.homing("check", place, check=False)
    expect(control or "is a copy" in checked.stderr, "a copy is accepted")
    expect(have_receipts([upload(fleet, "bob", "parcel", 1)], 30), "the store is lost")


@case()
def moved_bucket_leaves_the_old_one_in_use(control: bool) -> None:
    """The store moves to a copy that keeps its name and times, and one backend's settings stay. In the control both endpoints lead to one bucket."""
    service, fleet = Service(), running_fleet()
    [backend] = fleet.backends
    give_a_receipt(fleet)
    drain(backend)
    new = service.objects if control else back_up(service)

    class ByEndpoint(Request):
        def act(self, objects: Objects, key: str, body: bytes) -> Answer:
            is_new = self.headers["host"].startswith("localhost")
            return super().act(new if is_new else objects, key, body)

    service.RequestHandlerClass = ByEndpoint
    bucket.name_in(fleet.config, f"http://localhost:{bucket.PORT}")
    fleet.homing("photos", "create")
    backend.start()
    app = upload(fleet, "bob", "parcel", 5000)
    until(lambda: is_refusing(backend) or app.child.poll() is not None, 60)
    expect(
        "missing bob" not in findings(fleet), "a receipt's photo is in the old store"
    )
    expect(control != is_refusing(backend), "the old endpoint is misjudged")


@case()
def create_follows_a_recovery_that_was_cut_short(control: bool) -> None:
    """`recover` has made a new ledger and no more, and `create` is run. In the control `recover` has ended."""
    _, fleet = Service(), running_fleet()
    [backend], ledger = fleet.backends, ledger_of(fleet)
    need("is stored" in send(fleet, "ann", "parcel", "a porch"), "no receipt")
    drain(backend)
    ledger.sql("DROP SCHEMA homing CASCADE")
    fleet.homing("photos", "recover")
    if not control:
        ledger.sql("TRUNCATE homing.photos, homing.drivers")
        ledger.sql("UPDATE homing.head SET state = 0, epoch = 1, label = ''")
    fleet.homing("photos", "create")
    wait_for_store(backend.start())
    rival = send(fleet, "ann", "parcel", "a shed")
    expect("different photo" in rival, "one delivery has receipts for two photos")


@case()
def paused_backend_claims_a_cleared_orphan(control: bool) -> None:
    """A backend is paused after its write, and `verify` clears that as an orphan. In the control it does not."""
    service, fleet = Service(), running_fleet()
    [backend], is_paused = fleet.backends, threading.Event()

    def hold(method: str, key: str) -> None:
        if method == "PUT" and is_photo(key) and not is_paused.is_set():
            backend.pause()
            is_paused.set()

    service.hold = hold
    app = upload(fleet, "ann", "parcel", 5000)
    need(is_paused.wait(30), "the photo is not written")
    expect(findings(fleet) == ["unclaimed ann"], "the orphan is not named")
    if not control:
        cleared = findings(fleet, "verify", "--clear-unclaimed")
        need(cleared == ["cleared ann"], "the orphan is not cleared")
    backend.resume()
    expect(have_receipts([app], 60), "the photo gets no receipt")
    expect(stored(service, fleet) == last_sent(), "a receipt has no photo")


@case()
def photos_wait_for_the_ledger(control: bool) -> None:
    """The ledger is cut off for 12 s. In the control it is not."""
    service, fleet = Service(), running_fleet()
    mend = None if control else ledger_of(fleet).cut_off()
    app = upload(fleet, "ann", "parcel", 5000)
    if mend:
        time.sleep(12)
        expect(app.child.poll() is None, "an answer is given with no ledger")
        mend()
    expect(have_receipts([app], 60), "the photo gets no receipt")
    expect(set(findings(fleet)) <= {"cleared ann"}, "the store is not whole")
    expect(sum(map(is_photo, back_up(service))) == 1, "an orphan stays")
    expect(stored(service, fleet) == last_sent(), "a receipt has no photo")


@case()
def driver_at_its_quota_waits_for_a_deletion(control: bool) -> None:
    """A driver has room for one photo in a bucket, and sends two. In the control it has room for both."""
    quota = f"courier.quota_mib={1 + control}"
    fleet = Fleet(on_minio=True).start(1, 1, PUBLIC, HOMING, [quota])
    need(have_receipts([upload(fleet, "ann", "first", 600_000)], 60), "no receipt")
    second = upload(fleet, "ann", "second", 600_000)
    if not control:
        refused = 'homing_photos_total{outcome="refused"}'
        expect(
            until(lambda: fleet.backends[0].metric(refused), 60), "there is no quota"
        )
        expect(have_receipts([upload(fleet, "bob", "1", 600_000)], 60), "others wait")
        expect(second.child.poll() is None, "the phone gives its photo up")
    fleet.homing("photos", "delete", "--driver=ann", "--delivery=first")
    expect(have_receipts([second], 90), "the deletion frees no quota")
    expect("different photo" in send(fleet, "ann", "first", "x"), "the digest is gone")
    kept = [it.name for it in Path("minio/photos/v2/photos/ann").iterdir()]
    expect(len(kept) == 1 and kept[0].startswith("second."), f"Ann has {kept}")


@case()
def folder_moves_to_a_database(control: bool) -> None:
    """A folder that had its own ledger is given PostgreSQL. In the control it keeps its own."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    [backend] = fleet.backends
    need("is stored" in send(fleet, "ann", "parcel", "a porch"), "no receipt")
    if not control:
        config.put(fleet.config, "courier.ledger", url := Ledger().url())
        fleet.homing("photos", "create")
        late = upload(fleet, "bob", "parcel", 5000)
        expect(not have_receipts([late], 3), "the old ledger gives receipts")
        backend.kill()
        refusal = run(HOMING, "photos", "create", "-c", backend.config, check=False)
        expect(refusal.returncode, "the old ledger is taken back")
        config.put(backend.config, "courier.ledger", url)
        wait_for_store(backend.start())
    rival = send(fleet, "ann", "parcel", "a gate")
    expect("different photo" in rival, "one delivery has receipts for two photos")
    listed = fleet.homing("photos", "list", "--driver=ann").stdout
    expect(json.loads(listed)["sha256"], "the digest is lost")


def is_locked(fleet: Fleet) -> bool:
    file = fleet.home / "photos/v2/ledger.sqlite"
    with closing(sqlite3.connect(file, timeout=2)) as ledger:
        try:
            ledger.execute("BEGIN IMMEDIATE")
        except sqlite3.OperationalError:
            return True
    return False


@case()
def paused_backend_locks_a_folders_ledger(control: bool) -> None:
    """One of two backends is paused inside a commit to a folder's own ledger. In the control it is then killed."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    [busy], logins = fleet.backends, load.logins(fleet, PUBLIC, 4)
    other = fleet.backend(program=HOMING)
    phones = Process("phones", load.LOAD, "phones", *logins, "--seconds=600")

    def is_caught() -> bool:
        busy.pause()
        if not (locked := is_locked(fleet)):
            busy.resume()
        return locked

    need(until(is_caught, 120), "the backend is never paused in a commit")
    phones.kill()
    if control:
        busy.kill()
    other.start()
    app = upload(fleet, "ann", "parcel", 5000)
    expect(have_receipts([app], 20), "a paused backend holds every receipt")
    if not control:
        busy.resume()
        other.kill()
        rival = send(fleet, "ann", "parcel", "a gate")
        expect("different photo" in rival, "one delivery has receipts for two photos")
        fleet.homing("photos", "verify")


@case()
def own_ledger_is_refused_beyond_loopback(control: bool) -> None:
    """A folder has its own ledger, and the backends' network is not loopback. In the control it is."""
    fleet = Fleet()
    network = f"--set=fleet.backend_network={'127' if control else '10'}.0.1.0/24"
    for command in (
        ["check"] if control else ["check", "backend --tunnel=10.0.1.1:5000"]
    ):
        said = fleet.homing(*command.split(), network, check=False).stderr
        expect(control != ("courier.ledger is not set" in said), f"it says: {said}")
