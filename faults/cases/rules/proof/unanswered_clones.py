"""A clone has the latest mark and the newest photo, so no backend can tell it from the store. These hold all the same."""

import json
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger
from rig.process import sh
from rig.service import Service


def is_taken(site: Site, folder: str) -> bool:
    site.put("courier.photos", str(Path(folder).absolute()))
    log = site.backend.start().process.log
    verdicts = "photo store is ready", "the store is a copy"
    need(until(lambda: any(it in log() for it in verdicts), 60), "no verdict")
    return verdicts[0] in log()


@case()
def only_one_of_two_whole_copies_serves(control: bool) -> None:
    """The only backend restarts on a clone, stores a photo, and restarts on the original. In the control it never leaves that."""
    site = Site(ledger=Ledger(), folder=Path("store").absolute())
    site.store("ann", "first", b"porch")
    site.stop()
    # Hard links keep all that a snapshot keeps.
    sh("cp -al store copy")
    chosen, other = ("store", "copy") if control else ("copy", "store")
    need(is_taken(site, chosen), "a whole copy is refused")
    site.store("ann", "second", b"shed")
    site.backend.kill()
    expect(not is_taken(site, other), "a folder that lacks a photo is taken")
    site.backend.kill()
    site.put("courier.photos", str(Path(chosen).absolute()))
    site.photos("verify")
    photos = [site.read("ann", it) for it in ("first", "second")]
    expect(photos == [b"porch", b"shed"], f"the folder that served has {photos}")


@case()
def photo_in_a_second_bucket_is_named_and_mended(control: bool) -> None:
    """For a while, requests for Ann's photos reach another bucket, and all others the store. In the control all do."""
    service, site = Service(), Site(on_service=True)
    other = service.objects if control else {}
    service.route = lambda key: other if "photos/ann/" in key else service.objects
    site.store("ann", "parcel", b"porch")
    service.route = lambda _: service.objects
    lines = map(json.loads, site.photos("verify", check=False).stdout.splitlines())
    missing = [it["delivery"] for it in lines if it["finding"] == "missing"]
    expect(missing == ["parcel"] * (not control), f"`verify` misses {missing}")
    rival = site.send("ann", "parcel", b"shed")
    expect("different photo" in rival, f"a rival gets: {rival}")
    site.store("ann", "parcel", b"porch")
    expect(site.read("ann", "parcel") == b"porch", "the repeat mends nothing")


@case()
def bucket_that_was_left_for_a_clone_is_refused(control: bool) -> None:
    """The address turns to a fresh clone, and back after a photo. In the control it stays on the clone."""
    service, site = Service(), Site(on_service=True)
    with service.lock:
        clone = dict(service.objects)
        service.route = lambda _: clone
    site.store("ann", "parcel", b"porch")
    site.stop()
    service.route = lambda _: clone if control else service.objects
    log = site.backend.start().process.log
    need(until(lambda: "the photo store" in log(), 60), "no verdict")
    is_refused = "the store is a copy" in log()
    expect(is_refused != control, f"the bucket is refused: {is_refused}")
    service.route = lambda _: clone
    expect(site.read("ann", "parcel") == b"porch", "the clone lacks the photo")
