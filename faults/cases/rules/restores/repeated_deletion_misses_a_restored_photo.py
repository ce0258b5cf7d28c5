"""A bucket and its ledger are restored from backups, and a deletion is repeated as the manual says."""

import io
import os
import time
from datetime import UTC, datetime

from faults.kit.tools import Site
from rig import photos
from rig.case import case, expect, given, need


@case()
def repeated_deletion_misses_a_restored_photo(control: bool) -> None:
    """Ann's photo comes between the ledger's backup and the bucket's. In the control it comes before both."""
    site, photo = Site(on_minio=True), os.urandom(50_000)
    ledger, bucket = given(site.fleet.ledger), photos.Bucket(site.fleet.minio.endpoint)
    site.store("bob", "parcel", photo)
    if control:
        site.store("ann", "parcel", photo)
    backup = ledger.back_up()
    if not control:
        site.store("ann", "parcel", photo)
    site.stop()
    saved = {it: given(bucket.read(it)) for it in ["v1/label", *bucket.keys("v2")]}
    ran_at = datetime.now(UTC).isoformat()
    site.photos("delete", "--driver", "ann")
    need(site.read("ann", "parcel") is None, "the photo is not erased")
    time.sleep(2)

    ledger.restore(backup)
    for key, body in saved.items():
        bucket.s3.put_object("photos", key, io.BytesIO(body), len(body))
    site.photos("recover")
    again = site.photos("delete", "--driver", "ann", "--before", ran_at)
    site.photos("recover")
    need(site.read("bob", "parcel") == photo, "the other photo is not back")
    expect(
        site.read("ann", "parcel") is None,
        f"the erased photo is served after step 5, whose deletion said {again.stdout.strip()!r}",
    )
