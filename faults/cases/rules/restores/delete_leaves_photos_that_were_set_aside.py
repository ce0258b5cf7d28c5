"""A driver's photos are erased after an import has set one aside."""

import os
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need


@case()
def delete_leaves_photos_that_were_set_aside(control: bool) -> None:
    """An older backend's folder has another photo of the same delivery. In the control it is of another delivery."""
    site, photo = Site(), os.urandom(5000)
    site.store("ann", "parcel", os.urandom(5000))
    file = Path("old/v1/photos/ann", "letter" if control else "parcel")
    file.parent.mkdir(parents=True)
    file.write_bytes(photo)
    site.photos("import", "old", check=False)

    def holders() -> list[str]:
        files = (
            it
            for it in site.folder.rglob("*")
            if it.is_file() and "sqlite" not in it.name
        )
        return [
            str(it.parent.relative_to(site.folder))
            for it in files
            if it.read_bytes() == photo
        ]

    site.stop()
    need(holders(), "the photo is not imported")
    site.photos("delete", "--driver", "ann")
    site.photos("delete", "--before", "0s", "--forget")
    site.photos("verify", "--clear-unclaimed")
    expect(not holders(), f"the erased driver's photo is still in {holders()}")
