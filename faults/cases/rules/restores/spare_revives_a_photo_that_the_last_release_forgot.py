"""The last release forgets a photo whose spare copy is in a backup, and that backup is imported after the upgrade."""

import os

from faults.kit.earlier import EarlierSite
from rig.case import case, expect, need
from rig.postgres import Ledger
from rig.process import run

# A cleared copy's bar is deleted after an hour or more. This stands for that time.
AN_HOUR = "DELETE FROM homing.barred WHERE until_age < 1e9; UPDATE homing.head SET age = age + 250"


@case()
def spare_revives_a_photo_that_the_last_release_forgot(control: bool) -> None:
    """In the control there is no spare copy."""
    ledger, photo = Ledger(), os.urandom(20_000)
    site = EarlierSite("cf46680e", ledger=ledger)
    site.store("ann", "parcel", photo)
    site.stop()
    if not control:
        # This stands for the write that a crash leaves.
        [write] = (site.folder / "v2/photos/ann").iterdir()
        write.with_suffix(f".{int(write.suffix[1:], 16) ^ 1:024x}").write_bytes(photo)
    run("cp", "-a", "--no-preserve=links", site.folder, "backup")
    need(control or "cleared" in site.photos("verify").stdout, "there is no spare")
    ledger.sql(AN_HOUR)
    site.photos("delete", "--driver", "ann", "--forget")
    site.start()
    site.upgrade()
    site.photos("import", "backup", check=False)
    expect(not site.read("ann", "parcel"), "`import` serves the forgotten photo again")
