"""The second part of a split ledger is killed, and a driver of the first part uploads a photo."""

import time
from pathlib import Path

from faults.kit.split import driver_in, split, start_app
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING


@case()
def absent_part_stops_every_drivers_photos(control: bool) -> None:
    ledger = Ledger()
    fleet = Fleet(ledger=ledger).start(1, 2, PUBLIC, HOMING, ["backend.drain=1s"])
    second = split(fleet)
    Path("photo").write_bytes(bytes(50_000))
    app = start_app(fleet, driver_in(1))
    app.do("upload 1 - ../photo")
    count = "SELECT count(*) FROM homing.photos"
    need(
        (ledger.sql(count), second.sql(count)) == ("1", "0"),
        "the driver is not of the first part",
    )
    if not control:
        second.kill()
    time.sleep(5)
    expect(
        app.does("upload 2 - ../photo", 30),
        "a driver of the first part got no receipt in 30 s, while only the second part was away",
    )
    # By now the backend's note of each part's age is over a minute old.
    time.sleep(60)
    expect(
        app.does("upload 3 - ../photo", 20),
        "receipts stopped after a minute without the second part",
    )
