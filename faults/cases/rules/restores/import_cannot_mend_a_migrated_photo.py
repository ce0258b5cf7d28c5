"""A photo of the last release goes missing after the upgrade, and a backup that has it is imported."""

import os

from faults.kit.earlier import EarlierSite
from rig.case import case, expect, need
from rig.process import run


@case()
def import_cannot_mend_a_migrated_photo(control: bool) -> None:
    """Nothing has read the photo since the upgrade. In the control `verify` has."""
    site, photo = EarlierSite(), os.urandom(50_000)
    site.store("ann", "parcel", photo)
    site.upgrade()
    if control:
        site.photos("verify")
    run("cp", "-a", site.folder, "backup")
    (site.folder / "v1/photos/ann/parcel").unlink()
    need('"missing"' in site.photos("verify", check=False).stdout, "it is not missing")
    imported = site.photos("import", "backup", check=False)
    expect(
        site.read("ann", "parcel") == photo,
        f"the photo is still missing after: {imported.stdout.splitlines()[-1]}",
    )
