"""The last release forgot a photo, and it was sent again. A restore loses its receipt, and the salvage comes an hour late."""

import os

from faults.kit.earlier import EarlierSite
from rig.case import case, expect
from rig.postgres import Ledger
from rig.process import run

# As in `old-backup-revives-a-forgotten-photo-from-its-spare`, this stands for an hour of service.
AN_HOUR = "UPDATE homing.head SET age = age + 250"


@case()
def salvage_drops_a_photo_that_was_sent_again(control: bool) -> None:
    """In the control the salvage comes at once."""
    site, photo = (
        EarlierSite("cf46680e", ledger=(ledger := Ledger())),
        os.urandom(20_000),
    )
    site.store("ann", "parcel", photo)
    site.photos("delete", "--driver", "ann", "--forget")
    site.upgrade()
    site.start()
    backup = ledger.back_up()
    run("cp", "-a", "--no-preserve=links", site.folder, "backup")
    site.store("ann", "parcel", photo)
    site.stop()

    site.folder.rename("damaged")
    run("cp", "-a", "backup", site.folder)
    ledger.restore(backup)
    site.photos("recover", check=False)
    if not control:
        ledger.sql(AN_HOUR)
    site.photos("import", "damaged", check=False)
    expect(
        site.read("ann", "parcel") == photo, "`import` calls the confirmed photo erased"
    )
