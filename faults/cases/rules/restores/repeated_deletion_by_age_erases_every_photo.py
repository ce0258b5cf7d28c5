"""A deletion by age is repeated after a restore, with `--before` as step 5 of the manual gives it."""

import os
from datetime import UTC, datetime

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger
from rig.process import ROOT

STEP = "repeat the deletions since then, each with `--before` the time that you first ran it, and run"


@case()
def repeated_deletion_by_age_erases_every_photo(control: bool) -> None:
    """The deletion keeps its own bound, unless the manual gives the harmful `STEP`. In the control it always does."""
    ledger, photo = Ledger(), os.urandom(50_000)
    site = Site(ledger=ledger)
    site.store("ann", "parcel", photo)
    backup = ledger.back_up()
    ran_at = datetime.now(UTC).isoformat()
    site.photos("delete", "--before", "90d")
    site.stop()
    ledger.restore(backup)
    site.photos("recover")
    need(site.read("ann", "parcel") == photo, "the photo is gone already")
    obeys = not control and STEP in (ROOT / "docs/photo-store.md").read_text()
    site.photos("delete", "--before", ran_at if obeys else "90d")
    site.photos("recover")
    expect(
        site.read("ann", "parcel") == photo,
        "step 5 has erased a photo of today, which the first deletion spared",
    )
