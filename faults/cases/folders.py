"""What an app makes of the photos that release 0.2 left in its folder.

That release kept no checksum, and no owner before a session. Both date from the first run of a later one.
"""

import os
import subprocess
from pathlib import Path

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Probe

PHOTO = os.urandom(5000)
PHOTOS = Path("queue/v1/photos")


def queue_as_of_old(photo: bytes) -> None:
    PHOTOS.mkdir(parents=True)
    (PHOTOS / f"0-{b'parcel'.hex()}").write_bytes(photo)


def stored(fleet: Fleet, driver: str) -> bytes:
    """The driver's photo of the parcel, which is empty if there is none."""
    argv = HOMING, "photos", "read", driver, "parcel", "--config", fleet.config
    return subprocess.run([*map(str, argv)], capture_output=True, check=False).stdout


def upgrade_offline(fleet: Fleet) -> None:
    """Ann's app, which has no token, opens a folder in which release 0.2 queued a photo."""
    queue_as_of_old(PHOTO)
    app = Probe("courier", PUBLIC, fleet.ca, "none")
    app.do("enqueue next", seconds=60)
    app.kill()


@case()
def old_photos_go_to_the_first_driver(control: bool) -> None:
    """Ann's folder has never had a session, and Bob opens it. In the control she does."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    upgrade_offline(fleet)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token("ann" if control else "bob"))
    if control:
        need(app.does("receipt", 50), "the photo is not stored")
    else:
        is_refused = until(lambda: "this courier is for ann" in app.log(), 30)
        expect(is_refused, "Ann's photo is stored as Bob's")


@case()
def old_queue_has_no_checksum(control: bool) -> None:
    """A queued file loses half its length while it waits. In the control it stays whole."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    upgrade_offline(fleet)
    [file] = PHOTOS.glob("0-*")
    file.write_bytes(PHOTO if control else PHOTO[:2500])
    outcome = Probe("courier", PUBLIC, fleet.ca, fleet.token()).ask("receipt", 50)
    need(outcome.startswith("ok" if control else ("ok", "error")), outcome)
    expect(control or not outcome.startswith("ok"), "a damaged photo gets a receipt")


@case()
def old_photo_is_stored_as_the_upgrade_found_it(control: bool) -> None:
    """A file lost half its length before the upgrade, so it looks like a shorter photo. In the control it is whole."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    found = PHOTO if control else PHOTO[:2500]
    queue_as_of_old(found)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    expect(app.does("receipt", 50), "the photo gets no receipt")
    expect(stored(fleet, "ann") == found, "the store has other bytes than the file")


@case()
def first_driver_to_open_an_old_folder_keeps_it(control: bool) -> None:
    """Bob's app is the first to open a folder with no owner, and Ann's is next. In the control they swap."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    first, second = ("ann", "bob") if control else ("bob", "ann")
    queue_as_of_old(PHOTO)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token(first))
    expect(app.does("receipt", 50), "the photo gets no receipt")
    app.kill()
    late = Probe("courier", PUBLIC, fleet.ca, fleet.token(second))
    is_refused = until(lambda: f"this courier is for {first}" in late.log(), 30)
    expect(is_refused, "the folder changes hands")
    expect(stored(fleet, first) == PHOTO, "the first driver lacks the photo")
    expect(not stored(fleet, second), "both drivers have the photo")
