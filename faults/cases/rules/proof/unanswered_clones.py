"""A clone has the latest mark and the newest photo, and nothing else speaks against it."""

from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger
from rig.process import sh
from rig.service import Service


@case()
def clone_takes_over_from_a_stopped_fleet(control: bool) -> None:
    """The only backend restarts on a clone, and then on the store. In the control it never leaves the store."""
    site = Site(ledger=Ledger(), folder=Path("store").absolute())
    site.store("ann", "first", b"porch")
    site.stop()
    # Hard links keep all that a snapshot keeps.
    sh("cp -al store copy")
    for folder in "store" if control else "copy", "store":
        site.put("courier.photos", str(Path(folder).absolute()))
        site.backend.start()
        need(
            until(lambda: "the photo store" in site.backend.process.log(), 60),
            "no verdict",
        )
        is_taken = "photo store is ready" in site.backend.process.log()
        site.backend.kill()
    expect(is_taken, "the original is refused")


@case()
def address_alternates_between_two_buckets(control: bool) -> None:
    """Requests for Ann's photos reach another bucket, and all others the store. In the control all do."""
    service, site = Service(), Site(on_service=True)
    other = service.objects if control else {}
    service.route = lambda key: other if "photos/ann/" in key else service.objects
    site.store("ann", "parcel", b"porch")
    service.route = lambda _: service.objects
    expect(site.read("ann", "parcel"), "a photo with a receipt is not in the store")


@case()
def address_turns_to_a_fresh_clone(control: bool) -> None:
    """The bucket is cloned as the address turns. In the control it still leads to the bucket."""
    service, site = Service(), Site(on_service=True)
    with service.lock:
        clone = service.objects if control else dict(service.objects)
        service.route = lambda _: clone
    site.store("ann", "parcel", b"porch")
    is_stored = any("photos/ann/" in it for it in [*service.objects])
    expect(is_stored, "a photo with a receipt is not in the store")
