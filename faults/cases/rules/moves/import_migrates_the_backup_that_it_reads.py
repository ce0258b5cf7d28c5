"""A folder's backup is imported after an upgrade. `import` changes none of its sources."""

import sqlite3
from contextlib import closing
from pathlib import Path

from faults.kit.earlier import EarlierSite
from rig.case import case, expect
from rig.process import run


def tables(folder: Path) -> set[str]:
    with closing(sqlite3.connect(folder / "v2/ledger.sqlite")) as ledger:
        return {
            name for (name,) in ledger.execute("SELECT tbl_name FROM sqlite_schema")
        }


@case()
def import_migrates_the_backup_that_it_reads(control: bool) -> None:
    """The backup is from before the upgrade, or in the control from after it."""
    site, backup = EarlierSite("cf46680e"), Path("backup").absolute()
    site.store("ann", "parcel", b"photo")
    site.stop()
    if control:
        site.upgrade()
    run("cp", "-a", site.folder, backup)
    if not control:
        site.upgrade()
    before = tables(backup)
    site.photos("import", backup)
    added = sorted(tables(backup) - before)
    expect(not added, f"the backup's ledger has gained {added}")
