"""A backend dies while it writes a photo into a folder, and the photo is erased before any backend starts."""

import os
import resource
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC
from rig.photos import Folder
from rig.postgres import Ledger
from rig.process import UPLOAD, Process

BYTES = 60_000


def die_in_a_write(site: Site, photo: bytes) -> bool:
    """The kernel kills the backend when a file passes half of the photo's size. That of a slow upload has no name."""
    backend, file = site.backend.process, Path("photo")
    resource.prlimit(backend.child.pid, resource.RLIMIT_CORE, (0, 0))
    resource.prlimit(backend.child.pid, resource.RLIMIT_FSIZE, (BYTES // 2,) * 2)
    file.write_bytes(photo)
    login = PUBLIC, "localhost", site.fleet.ca, site.fleet.token()
    app = Process("app", UPLOAD, *login, "parcel", file)
    until(lambda: not (backend.is_running() and app.is_running()), 30)
    app.kill()
    backend.kill()
    return bool(Folder(site.folder).abandoned())


@case()
def delete_leaves_a_dead_backends_unfinished_write(control: bool) -> None:
    """The write is that of a repeat. In the control the backend lives through it."""
    site, mark = Site(ledger=Ledger()), os.urandom(16)
    folder, photo = Folder(site.folder), mark * (BYTES // len(mark))
    site.store("ann", "parcel", photo)
    if control:
        site.store("ann", "parcel", photo)
        site.stop()
    else:
        for _ in range(10):
            if die_in_a_write(site, photo):
                break
            site.start()
        else:
            need(False, "the backend never dies in a write")

    site.photos("delete", "--driver", "ann")
    site.photos("verify")
    holders = [it for it in folder.keys("") if mark in (folder.read(it) or b"")]
    expect(
        not holders,
        f"after `delete` and `verify`, the erased photo is still in {holders}",
    )
