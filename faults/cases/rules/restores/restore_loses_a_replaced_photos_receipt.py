"""A wrong photo is forgotten and replaced, the ledger is restored, and the operator follows the manual."""

import os

from faults.kit.tools import Site
from rig.case import case, expect, given


@case()
def restore_loses_a_replaced_photos_receipt(control: bool) -> None:
    """The backup has the wrong photo's receipt. In the control it is taken once that is forgotten."""
    site = Site(on_minio=True)
    ledger, right = given(site.fleet.ledger), os.urandom(5000)
    forget = "delete", "--driver", "ann", "--delivery", "parcel", "--forget"
    site.store("ann", "parcel", os.urandom(5000))
    if control:
        site.photos(*forget)
    backup = ledger.back_up()
    if not control:
        site.photos(*forget)
    site.store("ann", "parcel", right)
    # Bounded like this, the repeated deletion can select only the wrong photo.
    bound = "--before", site.listed()[0]["stored"]
    site.stop()
    ledger.restore(backup)
    site.photos("recover", check=False)
    if not control and site.read("ann", "parcel") != right:
        site.photos(*forget, *bound)
    verified = site.photos("verify", check=False)
    site.start()
    is_served = site.read("ann", "parcel") == right
    third = site.send("ann", "parcel", os.urandom(5000))
    expect(
        is_served and "different photo" in third,
        f"verify exits with {verified.returncode}; the photo with the receipt is served: {is_served}; another gets: {third}",
    )
