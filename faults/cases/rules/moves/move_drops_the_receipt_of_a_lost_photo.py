"""A folder that has lost one photo moves into a bucket."""

import os

from faults.kit.tools import Site
from rig.case import case, expect, need


@case()
def move_drops_the_receipt_of_a_lost_photo(control: bool) -> None:
    """In the control the fleet stays on the folder."""
    site = Site()
    site.store("ann", "parcel", os.urandom(50_000))
    site.store("bob", "parcel", b"photo")
    site.stop()
    for file in site.folder.glob("v?/photos/ann/*"):
        file.unlink()
    if not control:
        site.new_bucket()
        site.name_the_bucket()
        site.photos("create")
        site.photos("import", site.folder, check=False)
        site.photos("import", "--final", site.folder, check=False)
    site.start()
    need(site.read("bob", "parcel") == b"photo", "the other photo has not moved")
    is_named = '"missing"' in site.photos("verify", check=False).stdout
    other = site.send("ann", "parcel", os.urandom(50_000))
    expect(
        is_named and "different photo" in other,
        f"verify names the lost photo: {is_named}; another photo for its delivery gets: {other}",
    )
