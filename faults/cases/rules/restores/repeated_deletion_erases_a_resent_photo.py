"""A photo is forgotten and sent again, the ledger is restored, and the operator follows the manual."""

import os
import time
from datetime import UTC, datetime

from faults.kit.tools import Site
from rig import photos
from rig.case import case, expect, given, need


@case()
def repeated_deletion_erases_a_resent_photo(control: bool) -> None:
    """The second receipt is for the same bytes. In the control it is for others."""
    site, first = Site(on_minio=True), os.urandom(50_000)
    ledger, second = given(site.fleet.ledger), os.urandom(50_000) if control else first
    forget = "delete", "--driver", "ann", "--delivery", "parcel", "--forget"
    site.store("ann", "parcel", first)
    backup = ledger.back_up()
    ran_at = datetime.now(UTC).isoformat()
    site.photos(*forget)
    time.sleep(2)
    site.store("ann", "parcel", second)

    site.stop()
    ledger.restore(backup)
    site.photos("recover", check=False)
    bucket = photos.Bucket(site.fleet.minio.endpoint)
    need(second in map(bucket.read, photos.written(bucket)), "the bucket lacks it")
    site.photos(*forget, "--before", ran_at)
    done = site.photos("recover", check=False)
    expect(
        site.read("ann", "parcel") == second,
        f"a photo that got its receipt after the deletion is gone: the bucket has {photos.written(bucket)}, and recover exits with {done.returncode}",
    )
