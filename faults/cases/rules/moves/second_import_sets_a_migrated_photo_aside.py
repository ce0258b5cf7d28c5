"""A move's import names a migrated photo as missing. The operator puts it back and runs it again, as it says."""

import os

from faults.kit.archives import site_from_before_the_ledger
from rig.case import case, expect, need


@case()
def second_import_sets_a_migrated_photo_aside(control: bool) -> None:
    """In the control it is put back before the first import."""
    site = site_from_before_the_ledger(photo := os.urandom(50_000))
    file, bucket = site.folder / "v1/photos/ann/parcel", site.new_bucket()
    site.photos("create", *bucket)
    file.unlink()
    if not control:
        failed = site.photos("import", site.folder, *bucket, check=False)
        need(failed.returncode, "the photo is not missed")
    file.write_bytes(photo)
    done = site.photos("import", site.folder, *bucket, check=False)
    site.name_the_bucket()
    expect(
        site.read("ann", "parcel") == photo,
        f"the folder has the photo whole, and the bucket lacks it after: {done.stdout.splitlines()[-1]}",
    )
