"""A folder whose ledger is PostgreSQL is moved by the manual's steps."""

import os
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger
from rig.process import run


@case()
def moved_folder_revives_a_forgotten_photo(control: bool) -> None:
    """A wrong photo is erased and forgotten between the two copies. In the control that is before the first."""
    old, new = Path("old").absolute(), Path("new").absolute()
    site, wrong = Site(folder=old, ledger=Ledger()), os.urandom(5000)
    site.store("ann", "parcel", wrong)
    site.store("bob", "parcel", b"photo")
    new.mkdir()

    def copy() -> None:
        run("cp", "-a", old / "v1", old / "v2", new)

    if not control:
        copy()
    site.photos("delete", "--driver", "ann", "--forget")
    need(site.read("ann", "parcel") is None, "the photo is not erased")
    if control:
        copy()
    site.stop()
    copy()
    site.put("courier.photos", new)
    site.photos("create")
    site.photos("verify")
    site.start()
    need(site.read("bob", "parcel") == b"photo", "the other photo has not moved")
    is_back = site.read("ann", "parcel") is not None
    right = site.send("ann", "parcel", os.urandom(5000))
    expect(
        not is_back and right == "receipt",
        f"the forgotten photo is served again: {is_back}; its replacement gets: {right}",
    )
