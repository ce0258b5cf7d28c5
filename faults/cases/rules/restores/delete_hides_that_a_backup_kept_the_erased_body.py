"""A small item is erased while a backup reads the folder's own ledger."""

import os
import sqlite3

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.photos import Folder


@case()
def delete_hides_that_a_backup_kept_the_erased_body(control: bool) -> None:
    """The reader stands for a `VACUUM INTO` of a large ledger. In the control it ends before the deletion."""
    site, secret = Site(), os.urandom(8).hex().encode()
    site.store_item("parcel", "signature", secret * 200)
    reader = sqlite3.connect(site.folder / "v2/ledger.sqlite", 30, isolation_level=None)
    reader.execute("BEGIN")
    need(reader.execute("SELECT 1 FROM photos").fetchall(), "there is no receipt")
    if control:
        reader.execute("COMMIT")
    done = site.photos("delete", "--driver", "ann", check=False)

    folder = Folder(site.folder)
    holders = [it for it in folder.keys("") if secret in (folder.read(it) or b"")]
    need(site.read("ann", "parcel", "signature") is None, "the item is not erased")
    expect(
        not holders or done.returncode or done.stderr,
        f"`delete` exits with 0 and warns of nothing, but the erased body is still in {holders}",
    )
