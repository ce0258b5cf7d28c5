"""A folder moves into a bucket by the manual's steps, and a photo is erased between the two imports."""

import os

from faults.kit.tools import Site
from rig.case import case, expect, need


@case()
def import_serves_an_erased_photo(control: bool) -> None:
    """Ann's photo is erased after the first import. In the control it is erased before it."""
    site, photo = Site(), os.urandom(5000)
    site.store("ann", "parcel", photo)
    site.store("bob", "parcel", photo)
    target = site.new_bucket()
    site.photos("create", *target)
    steps = [("import", site.folder, *target), ("delete", "--driver", "ann")]
    for step in steps[::-1] if control else steps:
        site.photos(*step)
    need(site.read("ann", "parcel") is None, "the photo is not erased")
    site.stop()
    site.photos("import", site.folder, *target)
    site.name_the_bucket()
    site.start()
    need(site.read("bob", "parcel") == photo, "the other photo has not moved")
    expect(
        site.read("ann", "parcel") is None, "the erased photo is served after the move"
    )
