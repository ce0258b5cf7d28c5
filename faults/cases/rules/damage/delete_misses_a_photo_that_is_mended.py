"""A phone's repeat mends a damaged photo after `homing photos delete` has listed its receipt."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from faults.kit.split import start_app
from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.service import Service

# `delete` erases this many photos at once, so the next one waits for them.
AT_ONCE = 32


@case()
def delete_misses_a_photo_that_is_mended(control: bool) -> None:
    """In the control the photo is sound, so its repeat mends nothing."""
    service, site, photo = Service(), Site(on_service=True), os.urandom(9000)
    app = start_app(site.fleet, "ann")
    for delivery in range(AT_ONCE):
        app.do(f"upload {delivery} - {__file__}")
    app.kill()
    site.store("ann", "parcel", photo)
    *others, key = (it["key"] for it in site.listed())
    need("parcel" in key, "the photo is not listed last")
    if not control:
        service.objects[key] = photo[:100], service.objects[key][1]

    has_listed, may_go_on = threading.Event(), threading.Event()

    def hold(method: str, key: str) -> None:
        if method == "DELETE" and key in others:
            has_listed.set()
            may_go_on.wait()

    service.hold = hold
    deletion = ThreadPoolExecutor().submit(site.photos, "delete", "--driver", "ann")
    try:
        need(has_listed.wait(60), "nothing is deleted")
        site.store("ann", "parcel", photo)
    finally:
        may_go_on.set()
    deletion.result()
    expect(site.read("ann", "parcel") is None, "the photo is served after its deletion")
    left = [it for it in list(service.objects) if "/ann/" in it]
    expect(not left, f"the store still has {left}")
