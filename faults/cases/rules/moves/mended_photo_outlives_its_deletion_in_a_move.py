"""A move's first import names a missing photo. It is put back and imported, and then forgotten in the folder."""

import os

from faults.kit.tools import Site
from rig.case import case, expect, need


@case()
def mended_photo_outlives_its_deletion_in_a_move(control: bool) -> None:
    """In the control the photo is never missing."""
    site, photo = Site(), os.urandom(50_000)
    site.store("ann", "parcel", photo)
    bucket = site.new_bucket()
    site.photos("create", *bucket)
    [file] = site.folder.glob("v2/photos/ann/*")
    if not control:
        file.unlink()
    site.photos("import", site.folder, *bucket, check=False)
    file.write_bytes(photo)
    site.photos("import", site.folder, *bucket)
    site.photos("delete", "--driver", "ann", "--forget")
    need(site.read("ann", "parcel") is None, "the photo is not erased")
    site.store("ann", "parcel", b"the right photo")
    site.stop()
    site.name_the_bucket()
    done = site.photos("import", site.folder, check=False)
    served = site.read("ann", "parcel")
    expect(
        served == b"the right photo",
        f"the bucket serves the erased photo in place of the receipt's: {served == photo}; the import exits with {done.returncode}",
    )
