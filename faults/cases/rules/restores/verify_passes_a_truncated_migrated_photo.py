"""A photo from before the ledger loses most of its bytes after the upgrade."""

import os

from faults.kit.archives import site_from_before_the_ledger
from rig.case import case, expect, need


@case()
def verify_passes_a_truncated_migrated_photo(control: bool) -> None:
    """Nothing has read the photo since the upgrade. In the control `verify` has."""
    site = site_from_before_the_ledger(photo := os.urandom(50_000))
    need(site.listed()[0]["bytes"] == len(photo), "the ledger lacks the size")
    if control:
        site.photos("verify")
    os.truncate(site.folder / "v1/photos/ann/parcel", 4096)
    verified = site.photos("verify", check=False)
    site.start()
    repeat = site.send("ann", "parcel", photo)
    served = site.read("ann", "parcel") or b""
    expect(
        verified.returncode == 1 and repeat == "receipt" and served == photo,
        f"verify exits with {verified.returncode}, read gives {len(served)} of {len(photo)} bytes, and the true photo gets: {repeat}",
    )
