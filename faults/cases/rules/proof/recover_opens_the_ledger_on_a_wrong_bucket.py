"""The bucket's address is turned to an old copy while `homing photos recover` runs, and later turned back."""

from faults.kit.tools import Site
from rig.case import case, expect, given, need, until
from rig.service import Objects, Service

LABEL = "v1/label"


@case()
def recover_opens_the_ledger_on_a_wrong_bucket(control: bool) -> None:
    """In the control the address stays."""
    service, site = Service(), Site(on_service=True)
    ledger = given(site.fleet.ledger)
    site.store("ann", "early", b"photo")
    backup, copy = ledger.back_up(), dict(service.objects)
    site.store("ann", "parcel", b"porch")
    site.stop()
    ledger.restore(backup)

    def route(key: str) -> Objects:
        """The turn comes with the listing of photos that follows the new label."""
        if key == "v2/photos/" and service.objects[LABEL] != copy[LABEL]:
            service.route = lambda _: copy
            return copy
        return service.objects

    if not control:
        service.route = route
    has_failed = bool(site.photos("recover", check=False).returncode)
    expect(has_failed != control, f"`recover` fails: {has_failed}")
    service.route = lambda _: service.objects

    site.backend.start()
    has_looked = until(lambda: "the photo store" in site.backend.process.log(), 60)
    need(has_looked, "the backend gives no verdict")
    outcome = site.send("ann", "parcel", b"shed", 10)
    expect(outcome != "receipt", "one delivery has receipts for two photos")
    site.photos("recover")
    expect(site.read("ann", "parcel") == b"porch", "its receipt is not rebuilt")
