"""The manual's `sqlite3` command backs up a folder's own ledger of 80 MB, which is then restored."""

import re
import sqlite3
import sys
import threading
import time
from contextlib import closing

from faults.kit.tools import Site
from rig.case import case, expect, given, need, until
from rig.process import ROOT, Process, sh

FILL = """CREATE TABLE filler AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
    SELECT randomblob(4000) FROM n"""
# Does what the program `sqlite3` would, which need not be installed.
SQLITE3 = """
import sqlite3, sys
ledger, command = sqlite3.connect(sys.argv[1]), sys.argv[2]
if command.startswith(".backup"):
    ledger.backup(sqlite3.connect("FILE"), pages=100)
else:
    ledger.execute(command)
"""


@case()
def manuals_backup_of_a_busy_ledger_never_ends(control: bool) -> None:
    """The ledger gets hundreds of commits a second. In the control only its backend's."""
    site, is_done = Site(), threading.Event()
    site.store_item("parcel", "note", b"porch")
    ledger = site.folder / "v2/ledger.sqlite"
    with closing(sqlite3.connect(ledger, 30)) as database:
        database.execute(FILL)

    def commit() -> None:
        with closing(sqlite3.connect(ledger, 30, isolation_level=None)) as database:
            database.execute("PRAGMA synchronous = OFF")
            while not (control or is_done.wait(0.002)):
                database.execute("INSERT INTO filler VALUES (1)")

    (writer := threading.Thread(target=commit, daemon=True)).start()
    time.sleep(0.5)
    manual = (ROOT / "docs/photo-store.md").read_text()
    words = given(re.search(r"""`sqlite3 v2/ledger.sqlite (['"])(.*?)\1`""", manual))
    backup = Process("sqlite3", sys.executable, "-c", SQLITE3, ledger, words[2])
    expect(until(lambda: not backup.is_running(), 60), f"`{words[2]}` has not ended")
    need(backup.child.returncode == 0, backup.log())
    is_done.set()
    writer.join()

    site.stop()
    sh(f"rm {ledger}*; cp FILE {ledger}")
    site.photos("recover")
    site.start()
    site.store("ann", "next", b"door")
    expect(site.read("ann", "parcel", "note") == b"porch", "the backup lacks an item")
    expect(ledger.with_suffix(".sqlite-wal").exists(), "the restored ledger has no log")
