"""A bucket is lost while its ledger is whole, and what is left of it is copied in, as step 4 says."""

import io
import os
import time
from pathlib import Path

from faults.kit.tools import Site
from rig import photos
from rig.case import case, expect, given, need, until
from rig.fleet import PUBLIC
from rig.process import UPLOAD, Process


@case()
def second_recover_gives_a_receipt_to_an_old_orphan(control: bool) -> None:
    """In the control the same objects are copied in before the first `recover`."""
    site, right, wrong = Site(on_minio=True), os.urandom(50_000), os.urandom(50_000)
    fleet, bucket = site.fleet, photos.Bucket(site.fleet.minio.endpoint)
    ledger, token = given(fleet.ledger), fleet.token()
    site.store("ann", "parcel", right)
    [lost] = photos.written(bucket)

    # A backend dies before it can refuse a second photo of that delivery.
    Path("wrong").write_bytes(wrong)
    mend = ledger.cut_off()
    server = PUBLIC, "localhost", fleet.ca
    app = Process("app", UPLOAD, *server, token, "parcel", "wrong")
    need(until(lambda: len(photos.written(bucket)) > 1, 20), "it is not written")
    app.kill()
    site.backend.kill()
    ledger.primary.kill()
    ledger.primary.start()
    mend()
    site.start()
    time.sleep(2)
    site.store("bob", "later", right)
    site.stop()

    left = {it: given(bucket.read(it)) for it in photos.written(bucket) if it != lost}
    for key in "v1/label", *bucket.keys("v2"):
        bucket.s3.remove_object("photos", key)
    if not control:
        site.photos("recover", check=False)
        time.sleep(2)
    for key, body in left.items():
        bucket.s3.put_object("photos", key, io.BytesIO(body), len(body))
    done = site.photos("recover", check=False)
    is_wrong = site.read("ann", "parcel") == wrong
    site.start()
    repeat = site.send("ann", "parcel", right)
    expect(
        not is_wrong and repeat == "receipt",
        f"recover exits with {done.returncode}; a photo that never had a receipt is served: {is_wrong}; the one that had it gets: {repeat}",
    )
