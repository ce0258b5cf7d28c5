"""A split's new part is lost, and an empty database takes its place."""

import os

from faults.kit.split import driver_in, split, start_app
from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger


@case()
def recover_strips_the_sound_parts_events(control: bool) -> None:
    """In the control the new part is not lost."""
    site = Site(dispatch=True, ledger=Ledger())
    app = start_app(site.fleet, driver_in(2))
    for name, size in ("note", 100), ("scan", 50_000):
        with open(name, "wb") as file:
            file.write(os.urandom(size))
        app.do(f"upload parcel {name} ../{name} text/plain")
    app.kill()
    before = site.events()["events"]
    second = split(site.fleet)
    site.stop()
    if not control:
        second.sql("DROP SCHEMA homing CASCADE")
    site.photos("recover")
    site.start()
    after = site.events()["events"]
    need(len(after) == 2, "the first part lacks its events")
    lost = [sorted(old.keys() - new.keys()) for old, new in zip(before, after)]
    expect(
        after == before,
        f"the first part's events have lost {lost}, and the note's has the key {after[0]['key']}",
    )
    site.photos("delete", "--driver", driver_in(2))
    left = [it for it in site.events()["events"] if "headers" in it]
    expect(not left, f"a deletion leaves {left}")
