"""What an app makes of the photos that release 0.2 left in its folder."""

import hashlib
import os
from pathlib import Path

from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Probe

PHOTO = os.urandom(5000)


def leave_queued(content: bytes, suffix: str = "") -> None:
    """Release 0.2 names the file by its number and delivery, and names no driver before a session."""
    photos = Path("queue/v1/photos")
    photos.mkdir(parents=True)
    (photos / f"0-{b'parcel'.hex()}{suffix}").write_bytes(content)


def open_as(driver: str) -> tuple[str, dict[str, bytes]]:
    """Gives the queued photo's outcome, and what the store then holds for each driver."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    outcome = Probe("courier", PUBLIC, fleet.ca, fleet.token(driver)).ask("receipt", 50)
    need(outcome.startswith(("ok", "error")), outcome)
    stored = fleet.home.glob("photos/v1/photos/*/parcel")
    return outcome, {it.parent.name: it.read_bytes() for it in stored}


@case()
def old_photos_go_to_the_first_driver(control: bool) -> None:
    """Ann queued a photo before her first session, and Bob opens the folder. In the control she does."""
    leave_queued(PHOTO)
    _, stored = open_as("ann" if control else "bob")
    expect("bob" not in stored, "Ann's photo is stored as Bob's")
    need(not control or "ann" in stored, "the photo is not stored")


@case()
def old_queue_has_no_checksum(control: bool) -> None:
    """A queued file has lost half its length. In the control its name has today's checksum."""
    checksum = hashlib.sha256(PHOTO).hexdigest()[:16]
    leave_queued(PHOTO[:2500], f"-{checksum}" if control else "")
    outcome, _ = open_as("ann")
    expect(not outcome.startswith("ok"), "a damaged photo gets a receipt")
