"""A folder is backed up as the manual says, and moves into a bucket. The backup is imported to mend a photo."""

import os
import sqlite3
from contextlib import closing
from pathlib import Path

from faults.kit.tools import Site
from rig import photos
from rig.case import case, expect, need, until
from rig.process import run


@case()
def backup_revives_a_photo_forgotten_in_the_bucket(control: bool) -> None:
    """Ann's photo comes between the ledger's backup and the photos'. In the control it comes before both."""
    site, photo = Site(), os.urandom(50_000)
    site.store("bob", "parcel", photo)
    if control:
        site.store("ann", "parcel", photo)
    with (
        closing(sqlite3.connect(site.folder / "v2/ledger.sqlite")) as ledger,
        closing(sqlite3.connect("saved.sqlite")) as saved,
    ):
        ledger.backup(saved)
    if not control:
        site.store("ann", "parcel", photo)
    need(until((site.folder / "v1/photos/ann/parcel").exists, 10), "there is no link")
    site.stop()
    run("cp", "-a", site.folder, "backup")
    for file in Path("backup/v2").glob("ledger.sqlite*"):
        file.unlink()
    Path("saved.sqlite").rename("backup/v2/ledger.sqlite")

    target = site.new_bucket()
    site.photos("create", *target)
    site.photos("import", site.folder, *target)
    if "--final" in site.photos("import", "--help").stdout:
        site.photos("import", "--final", site.folder, *target)
    site.name_the_bucket()
    site.photos("delete", "--driver", "ann", "--forget")
    need(site.read("ann", "parcel") is None, "the photo is not erased")
    [bobs] = site.listed()
    photos.Bucket(site.minio.endpoint).s3.remove_object("photos", bobs["key"])
    site.photos("import", "backup")
    need(site.read("bob", "parcel") == photo, "the other photo is not mended")
    expect(site.read("ann", "parcel") is None, "the forgotten photo is served again")
