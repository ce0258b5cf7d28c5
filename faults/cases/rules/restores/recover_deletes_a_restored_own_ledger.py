"""A database is lost soon after the move into it. The only backup is of the folder's own ledger."""

import shutil

from faults.cases.rules.restores.harmful_imports import back_up_own_ledger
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
    back_up_own_ledger(site, "backup")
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


@case()
def recover_deletes_a_later_backup_of_its_own_ledger(control: bool) -> None:
    """An older backup is restored first. In the control it is not."""
    site, backups = Site(), ["older", "later"]
    own = site.folder / "v2/ledger.sqlite"
    for name in backups:
        site.store_item("parcel", name, b"signature")
        back_up_own_ledger(site, name)
    site.stop()
    shutil.copytree(site.folder, "whole", symlinks=True)
    site.put("courier.ledger", (lost := Ledger()).url())
    site.photos("create")
    lost.kill()
    site.put("courier.ledger", Ledger().url())
    for name in backups[control:]:
        shutil.move(name, own)
        site.photos("recover")
    expect(
        own.exists() or site.read("ann", "parcel", "later") == b"signature",
        "recover has deleted the later backup without taking its note",
    )
    site.photos("import", "whole")
    expect(site.read("ann", "parcel", "later") == b"signature", "no import brings it")
