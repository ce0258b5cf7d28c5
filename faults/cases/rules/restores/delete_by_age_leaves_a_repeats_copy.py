"""A backend dies as it takes a repeat. The photo is then forgotten by age, and later `recover` is run."""

import os
import time
from datetime import UTC, datetime

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger


@case()
def delete_by_age_leaves_a_repeats_copy(control: bool) -> None:
    """The bound lies between the receipt and the repeat. In the control it follows both."""
    ledger, photo = Ledger(), os.urandom(50_000)
    site = Site(ledger=ledger)

    def copies() -> int:
        return sum(
            it.read_bytes() == photo for it in site.folder.glob("v2/photos/ann/*")
        )

    site.store("ann", "parcel", photo)
    time.sleep(1)
    bound = datetime.now(UTC)
    time.sleep(1)
    mend = ledger.cut_off()
    site.send("ann", "parcel", photo, 3)
    site.backend.kill()
    mend()
    need(copies() == 2, "the repeat has left no orphan")
    before = datetime.now(UTC) if control else bound
    site.photos("delete", "--before", before.isoformat(), "--forget")
    need(site.read("ann", "parcel") is None, "the photo is not erased")
    left = copies()
    site.photos("recover")
    is_back = site.read("ann", "parcel") == photo
    expect(
        not left and not is_back,
        f"`delete` left {left} copy; `recover` gave the erased photo a receipt: {is_back}",
    )
