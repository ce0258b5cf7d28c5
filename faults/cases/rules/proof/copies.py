"""Copies that keep the label's inode and time, and an address that is turned twice."""

import time
from pathlib import Path

from faults.kit.buckets import Site
from rig import photos
from rig.case import case, expect, expect_soon, need, until
from rig.fleet import PUBLIC, Fleet, Node, setting, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe, sh

OVERLAY = "mount -t overlay -o lowerdir=disk/store,upperdir=disk/changes,workdir=disk/work none disk/copy"


def on_a_disk(ledger: Ledger | None) -> Fleet:
    sh("mkdir disk; mount -t tmpfs none disk; cd disk; mkdir store changes work copy")
    fleet = Fleet(ledger=ledger, folder=Path("disk/store").absolute())
    return fleet.start(1, 1, PUBLIC, HOMING)


def on_the_copy(fleet: Fleet) -> Node:
    folder = setting(f"courier.photos={Path('disk/copy').absolute()}")
    backend = fleet.backend(*folder, program=HOMING).start()
    need(until(lambda: "the photo store" in backend.process.log(), 60), "no verdict")
    return backend


def upload(fleet: Fleet, deliveries: range) -> None:
    for delivery in deliveries:
        app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
        app.do(f"upload {delivery}", seconds=90)
        app.kill()


@case()
def snapshot_passes_once_the_fleet_is_down(control: bool) -> None:
    """The only backend starts on a copy that lacks a photo. In the control the copy is made after the fleet's end."""
    fleet = on_a_disk(Ledger())
    # Hard links keep all that a snapshot keeps.
    snapshot = "cp -alT disk/store disk/copy"
    if not control:
        sh(snapshot)
    upload(fleet, range(1))
    time.sleep(5)
    fleet.backends[0].kill()
    if control:
        sh(snapshot)
    backend = on_the_copy(fleet)
    is_ready = until(lambda: backend.metric("homing_photo_store_ready"), 12)
    expect(is_ready == control, f"it gives receipts: {is_ready}")


@case()
def clone_takes_a_running_backends_place(control: bool) -> None:
    """A fresh clone is mounted over one of two backends' folder. In the control the folder itself is."""
    fleet, same = on_a_disk(Ledger()), "mount --bind disk/store disk/copy"
    sh(same)
    wait_ready(on_the_copy(fleet))
    sh(same if control else OVERLAY)
    upload(fleet, range(12))
    verified = fleet.homing("photos", "verify", check=False)
    expect(verified.returncode == 0, f"verify says {verified.stdout}{verified.stderr}")


@case()
def clone_with_its_own_ledger_serves_beside_the_store(control: bool) -> None:
    """A folder is cloned with its SQLite ledger. In the control it is only mounted twice."""
    fleet = on_a_disk(None)
    sh("mount --bind disk/store disk/copy" if control else OVERLAY)
    backend = on_the_copy(fleet)
    is_ready = until(lambda: backend.metric("homing_photo_store_ready"), 5)
    expect(is_ready == control, f"it gives receipts: {is_ready}")
    expect_soon(
        lambda: fleet.backends[0].metric("homing_photo_store_ready"), "the first"
    )


@case()
def address_turns_back_before_the_label_is_read(control: bool) -> None:
    """A write reaches a wrong bucket, and the next read of the label the right one. The control has no wrong bucket."""
    site = Site()
    site.holds_labels = True
    target = site.right if control else site.wrong
    site.turn(target)
    Path("item").write_text("parcel" * 2000)
    app = Probe("items", PUBLIC, site.fleet.ca, site.token)
    app.tell("upload parcel - item")
    store = photos.Bucket(target.endpoint)
    need(until(lambda: "parcel" in str(photos.written(store)), 20), "no write came")
    time.sleep(0.5)
    site.turn(site.right)
    site.holds_labels = False
    need((app.line(90) or "").startswith("ok"), "the photo gets no receipt")
    expect(not site.missing(["parcel"]), "a photo with a receipt is not in the store")
