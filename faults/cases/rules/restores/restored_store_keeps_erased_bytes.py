"""A driver is erased, and the store alone is then restored from a backup from before its ledger moved."""

import shutil
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect
from rig.postgres import Ledger
from rig.process import run


@case()
def restored_store_keeps_erased_bytes(control: bool) -> None:
    """In the control the store is not restored."""
    site = Site()
    site.store("bob", "parcel", b"photo")
    site.store("ann", "parcel", b"PRIVATE photo")
    site.store_item("parcel", "note", b"PRIVATE note")
    site.stop()
    Path("other/v1/photos/ann").mkdir(parents=True)
    Path("other/v1/photos/ann/parcel").write_bytes(b"PRIVATE rival")
    site.photos("import", "other", check=False)
    run("cp", "-a", site.folder, "backup")
    site.put("courier.ledger", Ledger().url())
    site.photos("create")
    site.photos("delete", "--driver", "ann")

    def holders() -> list[str]:
        files = (it for it in site.folder.rglob("*") if it.is_file())
        found = (it for it in files if b"PRIVATE" in it.read_bytes())
        return sorted(str(it.relative_to(site.folder))[:23] for it in found)

    if not control:
        shutil.rmtree(site.folder)
        run("cp", "-a", "backup", site.folder)
    site.photos("recover")
    recovered = holders()
    site.photos("delete", "--driver", "ann")
    expect(
        not recovered,
        f"erased bytes are in {recovered} after recover, and in {holders()} after another delete",
    )
