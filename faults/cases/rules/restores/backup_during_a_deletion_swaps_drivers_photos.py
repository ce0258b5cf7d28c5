"""The manual's backup of a folder is taken while `delete` runs, and is later restored."""

import os
import sqlite3
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.photos import Folder, written
from rig.process import run, sh


@case()
def backup_during_a_deletion_swaps_drivers_photos(control: bool) -> None:
    """Bob's photo is copied and erased, and Ann's next one takes its inode. In the control hers gets another."""
    site, anns, bobs = Site(), os.urandom(20_000), os.urandom(20_000)
    folder, backup = site.folder, Path("backup")
    site.store("bob", "parcel", bobs)
    with closing(sqlite3.connect(folder / "v2/ledger.sqlite", 30)) as ledger:
        ledger.execute("VACUUM INTO 'ledger'")
    site.stop()
    backup.mkdir()
    run("cp", "-a", folder / "v1", backup)
    [copied] = [it for it in (backup / "v1/photos/bob").iterdir() if it.is_file()]

    site.photos("delete", "--driver", "bob")
    erased_at = datetime.now(UTC).isoformat()
    site.start()
    site.store("ann", "parcel", anns)
    site.stop()
    run("cp", "-a", folder / "v2", backup)
    [key] = written(Folder(backup))
    if not control:
        # One `cp -a` takes a name with an inode that it has seen for another link to that file.
        # Whether an inode is reused is up to the file system, so the case makes that link itself.
        (backup / key).unlink()
        (backup / key).hardlink_to(copied)

    # The folder is lost, and the operator follows the manual.
    run("rm", "-r", folder / "v1", folder / "v2")
    run("cp", "-a", backup / "v1", backup / "v2", folder)
    sh(f"rm {folder}/v2/ledger.sqlite*; cp ledger {folder}/v2/ledger.sqlite")
    site.photos("recover", check=False)
    site.photos("delete", "--driver", "bob", "--before", erased_at)
    done = site.photos("recover", check=False)

    served = site.read("ann", "parcel")
    expect(
        served != bobs,
        f"Ann's delivery serves Bob's erased photo, and `recover` exits with {done.returncode}",
    )
    need(served == anns or not control, "the backup lacks Ann's photo")
