"""A folder is restored from the backup that was taken just before its ledger moved into PostgreSQL."""

import shutil

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger
from rig.process import run


@case()
def recover_refuses_a_backup_from_before_the_move(control: bool) -> None:
    """In the control the backup is taken just after the move."""
    site = Site()
    site.store("ann", "parcel", b"photo")
    site.stop()
    if not control:
        run("cp", "-a", site.folder, "backup")
    site.put("courier.ledger", Ledger().url())
    site.photos("create")
    if control:
        run("cp", "-a", site.folder, "backup")
    site.start()
    site.store_item("parcel", "status", b"left on the porch")
    site.stop()
    shutil.rmtree(site.folder)
    run("cp", "-a", "backup", site.folder)
    recovered = site.photos("recover", check=False)
    if recovered.returncode:
        site.photos("create", check=False)
    expect(
        recovered.returncode == 0,
        f"recover refuses the fleet's own backup: {recovered.stderr.split(': ', 3)[-1].strip()}",
    )
    site.start()
    need(site.read("ann", "parcel") == b"photo", "the photo is gone")
    expect(
        site.read("ann", "parcel", "status"),
        "a small item is lost, though the ledger was whole",
    )
