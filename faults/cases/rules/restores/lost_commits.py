"""What a ledger's lost commits had, and no store can give back."""

import shutil

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger


@case()
def recover_cannot_bring_back_a_small_item(control: bool) -> None:
    """It comes after the ledger's backup. In the control it comes before."""
    site = Site(ledger=(ledger := Ledger()))
    early = ledger.back_up()
    site.store_item("parcel", "note", b"porch")
    backup = ledger.back_up() if control else early
    site.stop()
    ledger.restore(backup)
    site.photos("recover")
    expect(site.listed(), "an item that had a receipt is gone")


@case()
def recover_gives_a_receipt_to_a_photo_that_never_had_one(control: bool) -> None:
    """The store has a write that a dead backend never claimed. In the control `verify` has cleared it."""
    site = Site(ledger=Ledger())
    site.store("ann", "parcel", b"porch")
    site.stop()
    key = site.listed()[0]["key"]
    shutil.copy(site.folder / key, site.folder / key.replace("parcel", "other"))
    need(site.read("ann", "other") is None, "it has a receipt already")
    if control:
        site.photos("verify", "--clear-unclaimed")
    site.photos("recover")
    expect(site.read("ann", "other") is None, "a photo that had no receipt gets one")
