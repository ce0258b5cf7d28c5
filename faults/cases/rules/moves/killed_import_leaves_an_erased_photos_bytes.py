"""A move's first `import` is killed, a photo is erased in the folder, and the move is finished."""

import os

from faults.kit.tools import Site
from rig import photos
from rig.case import case, expect, need, until
from rig.postgres import program
from rig.process import HOMING, Process


@case()
def killed_import_leaves_an_erased_photos_bytes(control: bool) -> None:
    """A lock holds the import between a photo's write and its row. In the control it is not killed."""
    site, photo = Site(), os.urandom(50_000)
    site.store("ann", "parcel", photo)
    target = site.new_bucket()
    site.photos("create", *target)
    bucket, ledger = photos.Bucket(site.minio.endpoint), site.ledger
    lock = "LOCK drivers IN EXCLUSIVE MODE; SELECT pg_sleep(3)"
    url = f"postgres://homing@127.0.0.1:{ledger.primary.port}/homing"
    holder = Process("lock", program("psql"), url, "-c", lock)
    locks = "SELECT 1 FROM pg_locks WHERE relation = 'drivers'::regclass"
    need(until(lambda: ledger.sql(locks), 3), "there is no lock")
    if control:
        holder.child.wait(30)
    words = "photos", "import", site.folder, *target, "--config", site.fleet.config
    first = Process("import", HOMING, *words)
    need(until(lambda: photos.written(bucket), 10), "the photo is not written")
    if control:
        need(first.child.wait(30) == 0, "the import fails")
    first.kill()
    # Its machine is lost too, so its commit never arrives.
    ledger.primary.kill()
    ledger.primary.start()

    site.photos("delete", "--driver", "ann")
    site.stop()
    final = ["--final"] * ("--final" in site.photos("import", "--help").stdout)
    site.photos("import", *final, site.folder, *target)
    left = [it for it in photos.written(bucket) if bucket.read(it) == photo]
    expect(not left, f"after the move, {left} is the erased photo")
