"""A photo is forgotten and sent again, a folder and its ledger are restored, and the operator follows the manual."""

import os
import shutil
import sqlite3
import time
from contextlib import closing
from datetime import UTC, datetime

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.process import sh


@case()
def resent_photo_is_erased_after_a_whole_restore(control: bool) -> None:
    """The second receipt is for the same bytes. In the control it is for others."""
    site, first = Site(), os.urandom(50_000)
    second = os.urandom(50_000) if control else first
    ledger = site.folder / "v2/ledger.sqlite"
    forget = "delete", "--driver", "ann", "--delivery", "parcel", "--forget"
    time.sleep(2)
    site.store("ann", "parcel", first)
    with (
        closing(sqlite3.connect(ledger)) as live,
        closing(sqlite3.connect("backup")) as backup,
    ):
        live.backup(backup)
    ran_at = datetime.now(UTC).isoformat()
    site.photos(*forget)
    time.sleep(2)
    site.store("ann", "parcel", second)

    site.stop()
    # The manual backs up the ledger first, and the files afterwards.
    sh(f"cp -a {site.folder} files; rm -r {site.folder}; cp -a files {site.folder}")
    for file in site.folder.glob("v2/ledger.sqlite*"):
        file.unlink()
    shutil.copy("backup", ledger)
    # Steps 3 and 4 each end with this.
    site.photos("recover", check=False)
    site.photos("recover", check=False)
    need(site.read("ann", "parcel") == second, "the photo is not back")
    site.photos(*forget, "--before", ran_at)
    done = site.photos("recover", check=False)
    left = [it.name for it in site.folder.glob("v?/photos/ann/*")]
    expect(
        site.read("ann", "parcel") == second,
        f"a photo that got its receipt after the deletion is gone: the folder has {left}, and recover exits with {done.returncode}",
    )
