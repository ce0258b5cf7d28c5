"""`create` is killed while it accepts a copy of the store, and is run again."""

import os

from faults.kit.orphans import crash_before_the_commit
from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger
from rig.process import run

# The command then fails after it has written the label and before the ledger records it, and leaves what it would if it were killed there.
STAY_CLOSED = (
    "ALTER TABLE homing.head ADD CONSTRAINT closed CHECK (label = '{}') NOT VALID"
)


@case()
def create_cut_after_its_label(control: bool) -> None:
    """Ann's first try at a photo dies with its backend. In the control `create` ends at the first run."""
    site = Site(ledger=(ledger := Ledger()))
    site.store("ann", "earlier", b"gate")
    crash_before_the_commit(site, "parcel", os.urandom(20_000))
    site.stop()
    run("cp", "-a", site.folder.rename("original"), site.folder)
    if not control:
        ledger.sql(STAY_CLOSED.format(ledger.sql("SELECT label FROM homing.head")))
        site.photos("create", check=False)
        need(ledger.sql("SELECT state FROM homing.head") == "0", "it is still open")
        ledger.sql("ALTER TABLE homing.head DROP CONSTRAINT closed")
    site.photos("create")
    site.start()
    outcome = site.send("ann", "parcel", b"retaken")
    expect(outcome == "receipt", f"the first photo to be confirmed gets: {outcome}")
