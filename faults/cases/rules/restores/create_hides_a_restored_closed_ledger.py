"""A folder's ledger is backed up while a failed move has it closed. The move is given up, and that backup is later restored."""

import sqlite3
from contextlib import closing

from faults.kit.tools import Site
from rig.case import case, expect, need, say
from rig.process import sh


@case()
def create_hides_a_restored_closed_ledger(control: bool) -> None:
    """In the control the backup is taken just before the move."""
    site = Site()
    site.store("ann", "earlier", b"gate")
    site.photos("create", *(bucket := site.new_bucket()))
    site.stop()

    def back_up() -> None:
        with closing(sqlite3.connect(site.folder / "v2/ledger.sqlite", 30)) as ledger:
            ledger.execute("VACUUM INTO 'backup'")

    if control:
        back_up()
    (stray := site.folder / "v1/photos/stray").write_text("")
    failed = site.photos("import", "--final", site.folder, *bucket, check=False)
    need(failed.returncode, "the move succeeds")
    stray.unlink()
    if not control:
        back_up()
    site.photos("create")
    site.start()
    site.store("ann", "parcel", b"first")
    site.stop()

    sh(f"rm {site.folder}/v2/ledger.sqlite*; cp backup {site.folder}/v2/ledger.sqlite")
    say(site.fleet.homing("check", check=False).stderr)
    if site.photos("create", check=False).returncode:
        site.photos("recover")
    # The backend's machine is a new one too. Its own record of commits would show the restore.
    sh(f"rm -r {site.fleet.home}/state")
    site.start()
    is_kept = site.read("ann", "parcel") == b"first"
    outcome = site.send("ann", "parcel", b"second")
    expect(is_kept, f"`create` hides the restore, and a second photo gets: {outcome}")
