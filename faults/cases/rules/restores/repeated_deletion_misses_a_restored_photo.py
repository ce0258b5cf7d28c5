"""A bucket and its ledger are restored from backups, and a deletion is repeated as the manual says."""

import io
import os
import time
from datetime import UTC, datetime
from typing import Any

from faults.kit.tools import Site
from rig import photos
from rig.case import case, expect, given, need
from rig.service import Service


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


def repeat_a_deletion(control: bool) -> tuple[Site, str, Any]:
    """Gives the site, the erased photo's key, and the second deletion's outcome."""
    service, site = Service(), Site(on_service=True)
    site.store("bob", "parcel", b"shed")
    backup = given(site.fleet.ledger).back_up()
    site.store("ann", "parcel", b"porch")
    site.stop()
    [key] = [it for it in service.objects if "v2/photos/ann/" in it]
    time.sleep(0.1)
    ran_at = datetime.now(UTC).isoformat()
    site.photos("delete", "--driver", "ann")
    time.sleep(2)
    given(site.fleet.ledger).restore(backup)
    key = key if control else f"{key[:-24]}{0:08}{key[-16:]}"
    service.objects[key] = b"porch", time.time()
    site.photos("recover")
    again = site.photos("delete", "--driver", "ann", "--before", ran_at, check=False)
    return site, key, again


@case()
def repeated_deletion_misses_an_undated_photo(control: bool) -> None:
    """The photo's key has the form of release 0.3, and its file a new time. In the control it has this release's."""
    site, key, again = repeat_a_deletion(control)
    is_served = site.read("ann", "parcel") is not None
    expect(
        again.returncode == is_served == (key in again.stdout),
        f"the erased photo is served: {is_served}, and the deletion exits with {again.returncode}",
    )
    site.photos("delete", "--driver", "ann", "--delivery", "parcel")
    site.photos("recover")
    expect(site.read("ann", "parcel") is None, "the named remedy leaves the photo")
