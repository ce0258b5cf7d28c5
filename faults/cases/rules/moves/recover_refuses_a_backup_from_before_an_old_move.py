"""The release a895c637 moved a folder's ledger into PostgreSQL. After the upgrade, the folder is restored."""

import shutil

from faults.kit.archives import PHOTO, archived_site
from rig.case import case, expect
from rig.process import run


@case()
def recover_refuses_a_backup_from_before_an_old_move(control: bool) -> None:
    """In the control, the backup is from after the move."""
    site, _ = archived_site("a895c637-moved")
    site.photos("create")
    expect(
        not [*site.folder.glob("v2/ledger.sqlite*")], "the old ledger is still there"
    )
    site.folder.rename("later")
    run("cp", "-a", "later" if control else "backup", site.folder)
    shutil.rmtree("later")
    done = site.photos("recover", check=False)
    is_lost = '"missing"' in done.stdout and '"later"' in done.stdout
    expect(done.returncode != control, f"recover says: {done.stderr.strip()}")
    expect(is_lost != control, f"of the photo after the backup, it says {done.stdout}")
    expect(site.read("ann", "parcel") == PHOTO, "the photo is not back")
