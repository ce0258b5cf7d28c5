"""A photo from before the ledger goes missing after the upgrade, and a backup that has it is imported."""

import os

from faults.kit.archives import site_from_before_the_ledger
from rig.case import case, expect, need
from rig.process import run


@case()
def import_cannot_mend_a_migrated_photo(control: bool) -> None:
    """Nothing has read the photo since the upgrade. In the control `verify` has."""
    site = site_from_before_the_ledger(photo := os.urandom(50_000))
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
