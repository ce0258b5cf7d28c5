"""A backup holds the spare copy that a crash left of a photo, which is later erased and forgotten."""

import os

from faults.kit.orphans import crash_before_the_commit
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.photos import Folder, written
from rig.postgres import Ledger
from rig.process import run

# A cleared copy's key stays barred for 240 of the ledger's ages, which take an hour or more.
AN_HOUR = "UPDATE homing.head SET age = age + 250, aged_us = 0"


@case()
def old_backup_revives_a_forgotten_photo_from_its_spare(control: bool) -> None:
    """In the control no crash leaves a spare copy."""
    ledger, photo = Ledger(), os.urandom(20_000)
    site = Site(ledger=ledger)
    folder = Folder(site.folder)

    def copies() -> list[str]:
        return [it for it in written(folder) if folder.read(it) == photo]

    if not control:
        crash_before_the_commit(site, "parcel", photo)
    site.store("ann", "parcel", photo)
    site.stop()
    need(control or len(copies()) > 1, "there is no spare copy")
    run("cp", "-a", site.folder, "backup")
    site.photos("verify")
    need(len(copies()) == 1, "`verify` leaves the spare copy")

    def has_aged() -> bool:
        """An age ends when a repeat's copy is cleared."""
        site.store("bob", "parcel", b"gate")
        return ledger.sql("SELECT aged_us FROM homing.head") != "0"

    ledger.sql(AN_HOUR)
    site.start()
    need(until(has_aged, 60), "no age ends")
    site.stop()

    site.photos("delete", "--driver", "ann", "--forget")
    need(site.read("ann", "parcel") is None, "the photo is not erased")
    site.photos("import", "backup", check=False)
    expect(not site.read("ann", "parcel"), "`import` serves the erased photo again")

    # The same backup then replaces the folder, as after a loss.
    run("rm", "-r", site.folder)
    run("cp", "-a", "backup", site.folder)
    site.photos("recover", check=False)
    expect(not site.read("ann", "parcel"), "`recover` serves the erased photo again")
    expect(not copies(), f"the erased photo is back in {copies()}")
