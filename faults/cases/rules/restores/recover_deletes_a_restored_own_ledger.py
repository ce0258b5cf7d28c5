"""A database is lost soon after the move into it. The only backup is of the folder's own ledger."""

import shutil
import sqlite3
from contextlib import closing

from faults.kit.tools import Site
from rig.case import case, expect
from rig.postgres import Ledger


@case()
def recover_deletes_a_restored_own_ledger(control: bool) -> None:
    """In the control the store's label goes back too."""
    site = Site()
    site.store("ann", "parcel", b"photo")
    site.store_item("parcel", "note", b"signature")
    site.stop()
    own, label = site.folder / "v2/ledger.sqlite", site.folder / "v1/label"
    with (
        closing(sqlite3.connect(own)) as live,
        closing(sqlite3.connect("backup")) as copy,
    ):
        live.backup(copy)
    shutil.copy(label, "label")
    site.put("courier.ledger", (lost := Ledger()).url())
    site.photos("create")
    lost.kill()

    shutil.copy("backup", own)
    if control:
        shutil.copy("label", label)
    site.put("courier.ledger", Ledger().url())
    status = site.photos("recover", check=False).returncode
    expect(
        own.exists() or site.read("ann", "parcel", "note") == b"signature",
        f"recover exits with {status}, and has deleted the restored ledger without taking its note",
    )
