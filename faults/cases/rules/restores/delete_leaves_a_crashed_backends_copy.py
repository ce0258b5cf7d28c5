"""A backend dies between a photo's write and its claim. The phone sends it again, and it is then erased."""

from pathlib import Path

from faults.kit.tools import Site
from rig import photos
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC
from rig.process import UPLOAD, Process

PHOTO = b"a" * 50_000


@case()
def delete_leaves_a_crashed_backends_copy(control: bool) -> None:
    """In the control, the backend lives."""
    site = Site(on_minio=True)
    fleet, bucket = site.fleet, photos.Bucket(site.fleet.minio.endpoint)
    assert fleet.ledger
    Path("photo").write_bytes(PHOTO)
    token = fleet.token()
    mend = fleet.ledger.cut_off()
    app = Process("app", UPLOAD, PUBLIC, "localhost", fleet.ca, token, "1", "photo")
    need(until(lambda: photos.written(bucket), 20), "the photo is not written")
    if not control:
        site.backend.kill()
        # Its machine is lost too, so its claim never arrives.
        fleet.ledger.primary.kill()
        fleet.ledger.primary.start()
    mend()
    if not control:
        site.start()
    need(until(lambda: app.child.poll() == 0, 40), "there is no receipt")

    done = site.photos("delete", "--driver", "ann", "--forget")
    site.photos("verify")
    left = [it for it in photos.written(bucket) if bucket.read(it) == PHOTO]
    site.stop()
    site.photos("recover")
    faults = [
        f"after {(done.stdout + done.stderr).strip()!r} and `verify`, {it} is the whole photo"
        for it in left
    ]
    faults += ["`recover` serves it again, though nothing was restored"] * (
        site.read("ann", "1") == PHOTO
    )
    expect(not faults, ", and ".join(faults))
