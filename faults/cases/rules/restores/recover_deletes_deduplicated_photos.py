"""One photo shows two parcels, and the folder's backup has joined equal files, as `hardlink` or `jdupes -L` do."""

import json
import os
import sqlite3
from contextlib import closing
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.process import run, sh


def restore_joined(site: Site, photo: bytes, joins: bool, age_s: int) -> None:
    """The ledger's backup lies between the photos. The joined file is `age_s` older than the second."""
    site.store("ann", "first", photo)
    with closing(sqlite3.connect(site.folder / "v2/ledger.sqlite", 30)) as ledger:
        ledger.execute("VACUUM INTO 'ledger'")
    site.store("ann", "second", photo)
    site.stop()
    # The manual's copy is twice as large as the store, and joining its files is the usual cure.
    run("cp", "-a", "--no-preserve=links", site.folder, "backup")
    names = list(Path("backup").glob("v[12]/photos/ann/*"))
    need(len(names) == 4, f"the backup has {names}")
    if joins:
        [kept] = Path("backup/v2/photos/ann").glob("second.*")
        stored = kept.stat().st_mtime - age_s
        os.utime(kept, (stored, stored))
        for name in set(names) - {kept}:
            name.unlink()
            name.hardlink_to(kept)
    sh("rm backup/v2/ledger.sqlite*; cp ledger backup/v2/ledger.sqlite")
    sh(f"rm -r {site.folder}; cp -a backup {site.folder}")


def expect_receipt(site: Site, photo: bytes) -> None:
    done = site.photos("recover", check=False)
    served = site.read("ann", "second")
    site.start()
    rival = site.send("ann", "second", b"another photo")
    expect(
        served == photo and rival != "receipt" and not done.returncode,
        f"`recover` exits with {done.returncode}, the confirmed photo is gone, and a rival gets: {rival}",
    )


@case()
def recover_deletes_deduplicated_photos(control: bool) -> None:
    """Nothing is ever erased, and the newest file is kept. In the control the files are not joined."""
    site, photo = Site(), os.urandom(20_000)
    restore_joined(site, photo, not control, 0)
    expect_receipt(site, photo)


@case()
def recover_hides_a_photo_that_it_doubts(control: bool) -> None:
    """The oldest file is kept, so a swap would look the same. In the control the files are not joined."""
    site, photo = Site(), os.urandom(20_000)
    restore_joined(site, photo, not control, 60)
    # The second run must say it too, since the first may have been killed.
    for _ in range(0 if control else 2):
        done = site.photos("recover", check=False)
        lines = [json.loads(it) for it in done.stdout.splitlines() if "doubted" in it]
        expect(
            done.returncode == 1 and len(lines) == 2,
            f"`recover` exits with {done.returncode}, and names {lines}",
        )
    for line in [] if control else lines:
        run("cp", site.folder / line["aside"], site.folder / line["key"])
        run("rm", site.folder / line["aside"])
    expect_receipt(site, photo)
