"""What an app makes of the photos that release 0.2 left in its folder.

That release kept no checksum, and no owner before a session. Both date from the first run of a later one.
"""

import os
from pathlib import Path

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Probe

PHOTO = os.urandom(5000)
PHOTOS = Path("queue/v1/photos")


def upgrade_offline(fleet: Fleet) -> None:
    """Ann's app, which has no token, opens a folder in which release 0.2 queued a photo."""
    PHOTOS.mkdir(parents=True)
    (PHOTOS / f"0-{b'parcel'.hex()}").write_bytes(PHOTO)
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
