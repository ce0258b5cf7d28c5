"""The release a895c637 moves a folder's ledger into PostgreSQL. After the upgrade, the folder is restored."""

import shutil

from faults.kit.earlier import EarlierSite
from rig.case import case, expect
from rig.postgres import Ledger
from rig.process import HOMING, run

# A commit that `rig/build-release` has built will do too.
RELEASE = "a895c637"


@case()
def recover_refuses_a_backup_from_before_an_old_move(control: bool) -> None:
    """In the control, this release does the move."""
    site = EarlierSite(RELEASE)
    site.store("ann", "parcel", b"photo")
    site.stop()
    run("cp", "-a", site.folder, "backup")
    if control:
        site.fleet.program = HOMING
    site.put("courier.ledger", Ledger().url())
    site.photos("create")

    site.fleet.program = HOMING
    site.photos("create")
    shutil.rmtree(site.folder)
    run("cp", "-a", "backup", site.folder)
    done = site.photos("recover", check=False)
    expect(done.returncode == 0, f"recover refuses: {done.stderr.strip()}")
    expect(site.read("ann", "parcel") == b"photo", "the photo is not back")
