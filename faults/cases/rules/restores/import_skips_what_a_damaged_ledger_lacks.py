"""A folder with no backup is damaged in its ledger's log. The operator follows steps 1 to 4 of a restore."""

import os
import time
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need


@case()
def import_skips_what_a_damaged_ledger_lacks(control: bool) -> None:
    """In the control the log is whole."""
    site = Site(dispatch=True)
    photo, video = os.urandom(50_000), os.urandom(200_000)
    site.store("ann", "early", b"photo")
    log = site.folder / "v2/ledger.sqlite-wal"
    spot = log.stat().st_size + 100
    site.store("ann", "parcel", photo)
    site.store_item("parcel", "video", video, "video/mp4")
    time.sleep(2)
    site.backend.kill()
    if not control:
        content = bytearray(log.read_bytes())
        content[spot] ^= 1
        log.write_bytes(content)

    damaged = site.folder.rename(Path("damaged").absolute())
    (site.folder / "v2").mkdir(parents=True)
    site.photos("recover")
    imported = site.photos("import", damaged, check=False)
    site.photos("recover")
    site.start()

    [file] = damaged.glob("v2/photos/ann/parcel.items/*")
    need(file.read_bytes() == video, "the damaged folder lacks the video")
    need(site.read("ann", "parcel") == photo, "the photo was not imported")
    announced = [(it["delivery"], it.get("name")) for it in site.events()["events"]]
    expect(
        site.read("ann", "parcel", "video") == video or imported.returncode,
        f"import exits with 0, and leaves out a whole video that had a receipt; the events are of {announced}",
    )
