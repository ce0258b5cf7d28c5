"""A folder whose ledger is PostgreSQL is copied into a bucket, and a photo is erased after that move."""

import os
from pathlib import Path

from faults.kit.tools import Site
from rig import bucket
from rig.case import case, expect, need
from rig.photos import Bucket, Folder
from rig.postgres import Ledger


@case()
def erased_photo_stays_in_a_bucket_that_was_a_folder(control: bool) -> None:
    """The photo is from before the move. In the control it is from after it."""
    site, photo = (
        Site(folder=Path("store").absolute(), ledger=Ledger()),
        os.urandom(5000),
    )
    site.store("bob", "parcel", b"photo")
    if not control:
        site.store("ann", "parcel", photo)
    site.stop()
    old, new = Folder(site.folder), Bucket(bucket.start(site.fleet.config).endpoint)
    for key in old.keys("v1") + old.keys("v2"):
        new.s3.fput_object("photos", key, str(site.folder / key))
    site.photos("create")
    site.photos("verify")
    site.start()
    if control:
        site.store("ann", "parcel", photo)
    need(site.read("ann", "parcel") == photo, "the photo is not in the bucket")

    site.photos("delete", "--driver", "ann", "--forget")
    left = [
        it
        for it in new.keys("v1/photos") + new.keys("v2/photos")
        if new.read(it) == photo
    ]
    site.photos("verify")
    is_back = site.read("ann", "parcel") is not None
    expect(
        not left and not is_back,
        f"delete leaves the photo at {left}; after verify it is served again: {is_back}",
    )
