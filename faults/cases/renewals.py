"""A repeat gets its receipt even where its photo cannot be changed."""

from faults.cases.store import have_receipts, upload, wait_for_store
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, UPLOAD, Process, sh


@case()
def read_only_photo_gets_no_second_receipt(control: bool) -> None:
    """A stored photo on a read-only mount is sent again. In the control the mount can be written."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    wait_for_store(*fleet.backends)
    need(have_receipts([upload(fleet, "ann", "parcel", 5000)], 60), "no first receipt")
    v1 = fleet.home / "photos/v1"
    own, mode = v1 / "photos/ann", "rw" if control else "ro"
    sh(f"mount --bind {own} {own}; mount -o remount,bind,{mode} {own}")
    login = PUBLIC, "localhost", fleet.ca, fleet.token("ann")
    repeat = Process("ann", UPLOAD, *login, "parcel", "ann-parcel.jpg")
    expect(have_receipts([repeat], 60), "the repeat has no receipt in 60 s")
    expect(fleet.homing("photos", "verify").returncode == 0, "the photo is not whole")
