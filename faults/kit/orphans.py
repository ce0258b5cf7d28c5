"""Leaves an orphan as a crash does: the backend dies between a photo's write and its commit."""

import sqlite3
from contextlib import closing
from pathlib import Path

from faults.kit.tools import Site
from rig.case import need, until
from rig.fleet import PUBLIC
from rig.photos import Folder, written
from rig.process import UPLOAD, Process


def crash_before_the_commit(site: Site, delivery: str, photo: bytes) -> None:
    """The store must be a folder. Afterwards Ann's app has had no answer, and the backend runs again."""
    folder, file = Folder(site.folder), Path(f"{delivery}.photo")
    file.write_bytes(photo)
    login = PUBLIC, "localhost", site.fleet.ca, site.fleet.token()

    def write_and_die() -> None:
        app = Process("app", UPLOAD, *login, delivery, file)
        is_written = until(lambda: photo in map(folder.read, written(folder)), 30)
        need(is_written, "the photo is not written")
        site.backend.kill()
        app.kill()

    if ledger := site.fleet.ledger:
        mend = ledger.cut_off()
        write_and_die()
        # Its machine is lost too, so its claim never arrives.
        ledger.primary.kill()
        ledger.primary.start()
        mend()
    else:
        with closing(sqlite3.connect(site.folder / "v2/ledger.sqlite", 30)) as lock:
            lock.execute("BEGIN IMMEDIATE")
            write_and_die()
    site.start()
    need(site.read("ann", delivery) is None, "the photo has a receipt")
