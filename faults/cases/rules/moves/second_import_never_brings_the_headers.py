"""A folder is imported into a bucket from a read-only mount, and again once it can be written."""

import os
import sqlite3
from contextlib import closing

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.process import sh


@case()
def second_import_never_brings_the_headers(control: bool) -> None:
    """The first import cannot open the source's ledger. In the control it can."""
    site = Site()
    site.store_item("parcel", "-", os.urandom(20_000), "image/jpeg")
    headers = site.listed()[0]["headers"]
    site.stop()
    # The manual's backup. Like any orderly close, it removes the ledger's log.
    with closing(sqlite3.connect(site.folder / "v2/ledger.sqlite")) as ledger:
        ledger.backup(sqlite3.connect("backup.sqlite"))
    target = site.new_bucket()
    site.photos("create", *target)
    sh(f"mkdir old; mount --bind -o {'rw' if control else 'ro'} {site.folder} old")
    site.photos("import", "old", *target, check=False)
    sh("mount -o remount,bind,rw old")
    site.photos("import", "old", *target)
    [row] = site.listed(*target)
    need(row["bytes"] == 20_000, "the photo has not moved")
    expect(
        row.get("headers") == headers,
        "import has succeeded, and the photo has lost its headers",
    )
