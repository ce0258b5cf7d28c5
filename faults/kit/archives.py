"""Data that earlier releases wrote, from `faults/stores`, where `make.py` says what each archive holds."""

import json
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

from faults.kit.tools import Site
from rig.postgres import Ledger
from rig.process import ROOT, run

FIXTURES = ROOT / "faults/stores"
PHOTO = bytes(range(250)) * 200


def unpack(name: str) -> None:
    run("tar", "--extract", "--file", FIXTURES / f"{name}.tar.xz")


def in_place(record: str, folder: Path) -> str:
    """What a ledger would say of its label if the folder had never been packed. Otherwise it would be a copy."""
    inode = (folder / "v1/label").stat().st_ino
    return json.dumps(json.loads(record) | {"at_us": None, "inode": inode})


def settle_own_ledger(folder: Path) -> None:
    with closing(sqlite3.connect(folder / "v2/ledger.sqlite")) as ledger, ledger:
        [[record]] = ledger.execute("SELECT label_written FROM head")
        settled = in_place(record.decode(), folder).encode()
        ledger.execute("UPDATE head SET label_written = ?", [settled])


def archived_site(name: str) -> tuple[Site, Ledger]:
    """Its backend is stopped. It has the archive's `photos` and `ledger.sql`, and that ledger has been migrated."""
    site = Site(ledger=(ledger := Ledger()), folder=Path("photos").absolute())
    site.stop()
    shutil.rmtree(site.folder)
    (site.fleet.home / "ledger.id").unlink(missing_ok=True)
    ledger.sql("DROP SCHEMA homing CASCADE")
    unpack(name)
    ledger.sql(Path("ledger.sql").read_text())
    record = ledger.sql("SELECT convert_from(label_written, 'UTF8') FROM head")
    ledger.sql(f"UPDATE head SET label_written = '{in_place(record, site.folder)}'")
    site.photos("migrate")
    return site, ledger


def site_from_before_the_ledger(photo: bytes, folder: Path | None = None) -> Site:
    """Its backend is stopped. Ann's `parcel` is as c18dcb62 stored it, and `create` has just migrated the folder."""
    site = Site(folder=folder)
    site.stop()
    shutil.rmtree(site.folder)
    (site.fleet.home / "ledger.id").unlink()
    (site.folder / "v1/photos/ann").mkdir(parents=True)
    (site.folder / "v1/photos/ann/parcel").write_bytes(photo)
    label = site.folder / "v1/label"
    label.touch()
    label.write_text(f"inode {label.stat().st_ino}\n")
    site.photos("create")
    return site
