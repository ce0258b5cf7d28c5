"""A folder moves into a bucket by the manual's steps, and a wrong photo is replaced between the two imports."""

import os

from faults.kit.tools import Site
from rig.case import case, expect


@case()
def import_sets_the_receipts_photo_aside(control: bool) -> None:
    """The wrong photo is forgotten, and the right one sent, after the first import. In the control that is before it."""
    site, wrong, right = Site(), os.urandom(5000), os.urandom(5000)
    site.store("ann", "parcel", wrong)
    target = site.new_bucket()
    site.photos("create", *target)
    if not control:
        site.photos("import", site.folder, *target)
    site.photos("delete", "--driver", "ann", "--delivery", "parcel", "--forget")
    site.store("ann", "parcel", right)
    if control:
        site.photos("import", site.folder, *target)
    site.stop()
    site.photos("import", site.folder, *target, check=False)
    site.name_the_bucket()
    site.start()
    served = site.read("ann", "parcel")
    repeat = site.send("ann", "parcel", right)
    expect(
        served == right and repeat == "receipt",
        f"after the move, read gives the forgotten photo: {served == wrong}; the receipt's photo gets: {repeat}",
    )
