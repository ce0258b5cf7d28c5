"""The release a895c637 moves a folder into a bucket. After the upgrade, that folder is imported to mend a photo."""

import os

from faults.kit.earlier import EarlierSite
from rig import photos
from rig.case import case, expect, need
from rig.process import HOMING

# A commit that `rig/build-release` has built will do too.
RELEASE = "a895c637"


@case()
def backup_revives_what_the_last_release_imported(control: bool) -> None:
    """In the control, this release does the move."""
    site, photo = EarlierSite(RELEASE), os.urandom(50_000)
    site.store("ann", "parcel", photo)
    site.store("bob", "parcel", photo)
    site.stop()
    if control:
        site.fleet.program = HOMING
    site.new_bucket()
    site.name_the_bucket()
    site.photos("create")
    site.photos("import", site.folder)

    site.fleet.program = HOMING
    site.photos("delete", "--driver", "ann", "--forget")
    need(site.read("ann", "parcel") is None, "the photo is not erased")
    [bobs] = site.listed()
    photos.Bucket(site.minio.endpoint).s3.remove_object("photos", bobs["key"])
    site.photos("import", site.folder)
    need(site.read("bob", "parcel") == photo, "the other photo is not mended")
    expect(site.read("ann", "parcel") is None, "the forgotten photo is served again")
