"""What a photo costs in a bucket when it is tried again, and keys that a service mishandles."""

import os
import signal
import threading
import time

from faults.cases.buckets import (
    give_a_receipt,
    is_photo,
    last_sent,
    running_fleet,
    stored,
)
from faults.cases.store import have_receipts, upload
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, UPLOAD, Process
from rig.service import Answer, Objects, Request, Service


@case()
def retries_fill_a_bucket_with_claims(control: bool) -> None:
    """A photo of 2 MB is tried again in a bucket with room for 1.5 MB, which then gets room for 3 MB. In the control it has 3 MB at once."""
    room = 3_000_000 if control else 1_500_000
    writes: set[str] = set()

    class Small(Request):
        def act(self, objects: Objects, key: str, body: bytes) -> Answer:
            if is_photo(key):
                writes.add(key)
            used = sum(len(it[0]) for it in objects.values())
            if self.command != "PUT" or used + len(body) <= room:
                return super().act(objects, key, body)
            return 403, b"<Error><Code>QuotaExceeded</Code></Error>"

    Service().RequestHandlerClass = Small
    app = upload(running_fleet(), "ann", "parcel", 2_000_000)
    need(control or until(lambda: len(writes) > 1, 60), "the photo is not tried again")
    room = 3_000_000
    expect(have_receipts([app], 45), "a photo that now fits gets no receipt")


@case()
def resent_photo_duels_with_itself(control: bool) -> None:
    """A photo takes 3 s to reach the bucket, and its phone sends it to a second backend meanwhile. In the control it does not."""
    writes: list[str] = []
    may_land = threading.Event()

    class Slow(Request):
        def serve(self) -> None:
            if is_photo(self.path):
                writes.append(self.path)
                may_land.wait()
                time.sleep(3)
            super().serve()

        do_PUT = serve

    Service().RequestHandlerClass = Slow
    fleet = running_fleet(2)
    apps = [upload(fleet, "ann", "parcel", 5000)]
    need(until(lambda: writes, 30), "no photo is written")
    if not control:
        # It finishes the photo in flight, and new phones go to the other.
        busy = max(fleet.backends, key=lambda it: it.metric("homing_sessions "))
        busy.signal(signal.SIGTERM)
        need(until(lambda: "draining" in busy.process.log(), 30), "there is no drain")
        phone = PUBLIC, "localhost", fleet.ca, fleet.token("ann")
        apps.append(Process("again", UPLOAD, *phone, "parcel", "ann-parcel.jpg"))
        need(until(lambda: len(writes) == 2, 30), "the photo is not written again")
        time.sleep(0.5)
    may_land.set()
    is_stored = have_receipts(apps, 60)
    expect(len(writes) <= len(apps), "a backend sends a photo more than once")
    expect(is_stored, "there is no receipt")


@case()
def copied_bucket_skips_the_longest_key(control: bool) -> None:
    """A store is copied, label and all, to where the longest keys do not fit. In the control they fit."""
    longest = 1024 if control else 412

    class Short(Request):
        def act(self, objects: Objects, key: str, body: bytes) -> Answer:
            if len(key) > longest:
                return 400, b"<Error><Code>KeyTooLongError</Code></Error>"
            return super().act(objects, key, body)

    service = Service(refuses_overwrites=False)
    fleet = Fleet(on_service=True)
    need("v1/label" in service.objects, "there is no store")
    service.RequestHandlerClass = Short
    created, checked = (
        fleet.homing(*it.split(), check=False) for it in ("photos create", "check")
    )
    expect(created.returncode == 0, "the copy is not accepted")
    told = ["shorter prefix" in it.stderr for it in (created, checked)]
    expect(told == [not control] * 2, "the prefix is misjudged")
    expect(checked.returncode == (0 if control else 1), "the check's status is wrong")


@case()
def stray_read_overwrites_a_photo(control: bool) -> None:
    """A rival's first request reaches an empty bucket. In the control it reaches the store."""
    service, fleet = Service(refuses_overwrites=False), running_fleet()
    give_a_receipt(fleet)
    first = last_sent()
    others = [service.objects if control else {}]

    def route(key: str) -> Objects:
        return others.pop() if others and is_photo(key) else service.objects

    service.route = route
    rival = upload(fleet, "ann", "parcel", 5000)
    need(until(lambda: rival.child.poll() is not None, 90), "there is no answer")
    need(not others, "the rival is not written")
    expect(stored(service, fleet) == first, "a stored photo is replaced")
    expect("different photo" in rival.log(), "the rival is not told of the conflict")


@case()
def encrypted_minio_sticks_xldir_delivery(control: bool) -> None:
    """MinIO encrypts, and a delivery's ID ends in `__XLDIR__`. In the control the ID is an ordinary one."""
    os.environ["MINIO_KMS_SECRET_KEY"] = f"key:{'A' * 43}="
    os.environ["MINIO_KMS_AUTO_ENCRYPTION"] = "on"
    fleet = Fleet(on_minio=True).start(1, 1, PUBLIC, HOMING)
    need(have_receipts([upload(fleet, "ann", "first", 5000)], 60), "no receipt")
    app = upload(fleet, "ann", "parcel" if control else "parcel__XLDIR__", 5000)
    expect(have_receipts([app], 20), "the delivery gets no receipt in 20 s")
