"""A migrated photo is cut short, and a repeat mends it. The folder is then restored, and the damaged one imported."""

import os
from pathlib import Path

from faults.kit.archives import site_from_before_the_ledger
from rig.case import case, expect, need
from rig.process import run


@case()
def import_erases_a_photo_that_its_source_mended(control: bool) -> None:
    """Nothing has read the photo before the backup. In the control `verify` has."""
    store, photo = Path("store").absolute(), os.urandom(50_000)
    site = site_from_before_the_ledger(photo, store)
    if control:
        site.photos("verify")
    os.truncate(store / "v1/photos/ann/parcel", 20_000)
    run("cp", "-a", store, "backup")
    site.start()
    site.store("ann", "parcel", photo)
    need(site.read("ann", "parcel") == photo, "the repeat has not mended it")
    site.stop()

    store.rename("damaged")
    run("cp", "-a", "backup", store)
    site.photos("recover", check=False)
    imported = site.photos("import", "damaged", check=False)
    verified = site.photos("verify", check=False)
    expect(
        site.read("ann", "parcel") == photo,
        f"a photo that nobody deleted is gone after {imported.stdout.strip()!r}, and verify exits with {verified.returncode}",
    )
