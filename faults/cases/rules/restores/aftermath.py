"""What an operator or a follower meets after a restore, a deletion or damage to a ledger."""

import os
import sqlite3
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

import faults.cases.events  # noqa: F401  # The kit cannot be imported before it.
from faults.kit.split import driver_in, split
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.photos import Folder
from rig.postgres import Ledger, program
from rig.process import ROOT, run, sh


@case()
def follower_that_has_caught_up_gets_trimmed(control: bool) -> None:
    """`recover` and a deletion by age come between two of its requests. The control has only the deletion."""
    site = Site(dispatch=True, ledger=(ledger := Ledger()))
    site.store("ann", "first", b"photo")
    behind = site.events()["next"]
    site.store("ann", "second", b"photo")
    place = site.events()["next"]
    is_out = until(lambda: ledger.sql("SELECT published FROM relay") == "2", 30, 0.3)
    need(is_out, "the events are not published")
    site.stop()
    if not control:
        site.photos("recover")
    site.photos("delete", "--before", datetime.now(UTC).isoformat())
    site.start()
    answer = site.events(place)
    expect(answer["result"] == "events", f"a follower that had caught up gets {answer}")
    answer = site.events(behind)
    expect(answer["result"] == "trimmed", f"one that had not gets {answer}")


@case()
def erased_body_stays_in_the_ledgers_files(control: bool) -> None:
    """A small item is deleted under a running backend. In the control it is too large for the ledger."""
    site, secret = Site(), os.urandom(8).hex().encode()
    site.store_item("parcel", "signature", secret * (1000 if control else 200))

    def holders() -> list[str]:
        # The backend's own passing files may go between the listing and the reading.
        folder = Folder(site.folder)
        return [it for it in folder.keys("") if secret in (folder.read(it) or b"")]

    need(holders(), "no file has the body")
    site.photos("delete", "--driver", "ann")
    expect(not holders(), f"the erased body is still in {holders()}")
    site.store("ann", "next", b"photo")


@case()
def import_of_a_corrupt_ledger_names_no_remedy(control: bool) -> None:
    """The first page of its table of receipts is overwritten. In the control it is sound."""
    site = Site()
    site.store("ann", "parcel", b"porch")
    site.stop()
    with closing(sqlite3.connect(file := site.folder / "v2/ledger.sqlite")) as ledger:
        root = "SELECT rootpage FROM sqlite_schema WHERE name = 'photos'"
        [[page]], [[size]] = ledger.execute(root), ledger.execute("PRAGMA page_size")
    with file.open("r+b") as pages:
        pages.seek((page - 1) * size)
        pages.write(b"" if control else b"\xff" * size)
    site.put("courier.photos", str(Path("new").absolute()))
    site.photos("create")
    done = site.photos("import", site.folder, check=False)
    need(bool(done.returncode) != control, f"it exits with {done.returncode}")
    if not control:
        expect("files away" in done.stderr, f"no remedy is named: {done.stderr}")
        sh(f"mkdir away; mv {file}* away")
        site.photos("import", site.folder)
    expect(site.read("ann", "parcel") == b"porch", "the remedy brings no photo")


@case()
def part_from_before_its_split_names_no_remedy(control: bool) -> None:
    """The first part is restored from before the split. In the control it is from after it."""
    site = Site(ledger=(first := Ledger()))
    for part in 1, 2:
        site.store(driver_in(part), "parcel", b"porch")
    early = first.back_up()
    split(site.fleet)
    backup = first.back_up() if control else early
    site.stop()
    first.restore(backup)
    done = site.photos("recover", check=False)
    need(bool(done.returncode) != control, f"it exits with {done.returncode}")
    if not control:
        expect("split-ledger.sql" in done.stderr, f"no remedy is named: {done.stderr}")
        url = f"postgres://homing@127.0.0.1:{first.primary.port}/homing"
        words = "-v", "ON_ERROR_STOP=1", "-v", "part=1", "-v", "parts=2"
        run(program("psql"), url, *words, "-f", ROOT / "deploy/split-ledger.sql")
        site.photos("recover")
    expect(len(site.listed()) == 2, "the remedy does not bring each receipt once")
